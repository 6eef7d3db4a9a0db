{{/* The start of every object's name. With "-gate-127" it must fit in 63 characters, and leave a StatefulSet room for its hash. */}}
{{- define "tollgate.name" -}}
{{- ternary .Release.Name (printf "%s-tollgate" .Release.Name) (contains "tollgate" .Release.Name) | trunc 40 | trimSuffix "-" -}}
{{- end -}}

{{/* These take a list of the chart's context and a role: "keeper", "gate" or "front". A front has a gate's values. */}}
{{- define "tollgate.selector" -}}
app.kubernetes.io/name: tollgate
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end -}}

{{- define "tollgate.labels" -}}
{{ include "tollgate.selector" . }}
app.kubernetes.io/version: {{ (first .).Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ (first .).Release.Service }}
tollgate/region: {{ (first .).Values.region | quote }}
{{- end -}}

{{/* The address book, as JSON: "here" has this region's keepers at their Services, and "elsewhere" the rest. */}}
{{- define "tollgate.keepers" -}}
{{- $here := list -}}
{{- $elsewhere := list -}}
{{- $voted := dict -}}
{{- range .Values.keepers -}}
  {{- $region := first (splitList "/" .name) -}}
  {{- $entry := dict "name" .name "address" .address "standby" (hasKey $voted $region) -}}
  {{- $_ := set $voted $region true -}}
  {{- if eq $region $.Values.region -}}
    {{- if ne .name (printf "%s/keeper-%d" $region (len $here)) -}}
      {{- fail (printf "keepers: %s must be called %s/keeper-%d, after its pod" .name $region (len $here)) -}}
    {{- end -}}
    {{- $_ := set $entry "address" (printf "%s-keeper-%d.%s.svc:7400" (include "tollgate.name" $) (len $here) $.Release.Namespace) -}}
    {{- $here = append $here $entry -}}
  {{- else -}}
    {{- $_ := required (printf "keepers: %s is in another region, so it needs an address" .name) .address -}}
    {{- $elsewhere = append $elsewhere $entry -}}
  {{- end -}}
{{- end -}}
{{- if and .Values.gatesOnly (or $here (not $elsewhere)) -}}
  {{- fail (printf "keepers: with gatesOnly, list the keepers of the other regions, and none of %s" .Values.region) -}}
{{- else if not (or $here .Values.gatesOnly) -}}
  {{- fail (printf "keepers: list %s/keeper-0 too, or set gatesOnly" .Values.region) -}}
{{- end -}}
{{- toJson (dict "here" $here "elsewhere" $elsewhere) -}}
{{- end -}}

{{/* A node's config. Its name, and whatever else differs between pods, comes from the environment. */}}
{{- define "tollgate.config" -}}
{{- $ := first . -}}
{{- $role := last . -}}
{{- $keepers := include "tollgate.keepers" $ | fromJson -}}
{{- $config := dict "data" "/var/lib/tollgate/data" "keepers" (concat $keepers.here $keepers.elsewhere) -}}
{{- if eq $role "keeper" -}}
  {{- $config = merge $config (dict "listen" ":7400" "admin" ":7401") -}}
{{- else -}}
  {{- $config = merge $config (dict "listen" ":7410" "http" ":7480" "grpc" ":7481") -}}
  {{- $_ := set $config "tls" (dict "ca" "/etc/tollgate/tls/ca.pem" "cert" "/etc/tollgate/tls/cert.pem" "key" "/etc/tollgate/tls/key.pem") -}}
  {{- if eq $role "front" -}}
    {{- $_ := set $config "front" true -}}
  {{- end -}}
  {{- if $.Values.gate.publicTLSSecret -}}
    {{- $_ := set $config "public_tls" (dict "cert" "/etc/tollgate/public/tls.crt" "key" "/etc/tollgate/public/tls.key") -}}
  {{- else -}}
    {{- $_ := set $config "plaintext" true -}}
  {{- end -}}
{{- end -}}
{{- toYaml (mergeOverwrite $config (get $.Values (replace "front" "gate" $role)).config) -}}
{{- end -}}

{{/* What the pods of both roles have in common, up to the start of their container. */}}
{{- define "tollgate.pod" -}}
{{- $ := first . -}}
{{- $role := last . -}}
{{- $values := get $.Values (replace "front" "gate" $role) -}}
metadata:
  labels:
    {{- include "tollgate.labels" . | nindent 4 }}
    {{- with $values.podLabels }}{{ toYaml . | nindent 4 }}{{ end }}
  annotations:
    checksum/config: {{ include "tollgate.config" . | sha256sum }}
    {{- with $values.podAnnotations }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  {{- with include "tollgate.serviceAccount" $ }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with $.Values.image.pullSecrets }}
  imagePullSecrets: {{- toYaml . | nindent 4 }}
  {{- end }}
  {{- with $values.nodeSelector }}
  nodeSelector: {{- toYaml . | nindent 4 }}
  {{- end }}
  {{- with $values.tolerations }}
  tolerations: {{- toYaml . | nindent 4 }}
  {{- end }}
  {{- with $values.priorityClassName }}
  priorityClassName: {{ quote . }}
  {{- end }}
  {{- if $.Values.separateMachines }}
  # No pod of either role joins a keeper, and the scheduler applies a gate's rule to a keeper that comes later too.
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "tollgate.selector" (list $ "keeper") | nindent 14 }}
  {{- end }}
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "tollgate.selector" (list $ $role) | nindent 10 }}
    {{- end }}
{{- end -}}

{{- define "tollgate.container" -}}
{{- $ := first . -}}
{{- $role := last . -}}
{{- $tag := $.Values.image.tag | default $.Chart.AppVersion -}}
name: {{ $role }}
image: {{ printf "%s:%v" $.Values.image.repository (ternary $tag (int64 $tag) (kindIs "string" $tag)) | quote }}
imagePullPolicy: {{ $.Values.image.pullPolicy }}
args: [{{ replace "front" "gate" $role }}, --json, --config, /etc/tollgate/config/{{ $role }}.yaml]
resources: {{- toYaml (get $.Values (replace "front" "gate" $role)).resources | nindent 2 }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* Takes the values under "storage". */}}
{{- define "tollgate.volumeClaim" -}}
metadata: {name: {{ .name | default "data" }}}
spec:
  accessModes: [ReadWriteOnce]
  {{- with .className }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ .size }}}
{{- end -}}

{{/* Says "yes" if a role's pods get a spare volume. Kubernetes refuses to add one to a StatefulSet that exists. */}}
{{- define "tollgate.hasSpare" -}}
{{- $ := first . -}}
{{- $running := lookup "apps/v1" "StatefulSet" $.Release.Namespace (printf "%s-%s" (include "tollgate.name" $) (last .)) -}}
{{- $canHave := or (not $running) (contains `"name":"tollgate-spare"` (toJson (dig "spec" "volumeClaimTemplates" list $running))) -}}
{{- if and $.Values.gate.storage.enabled $.Values.gate.storage.spareSize $canHave }}yes{{ end -}}
{{- end -}}

{{/* The pods' service account, or nothing for the namespace's default. */}}
{{- define "tollgate.serviceAccount" -}}
{{- .Values.serviceAccount.name | default (ternary (include "tollgate.name" .) "" .Values.serviceAccount.create) -}}
{{- end -}}

{{/* The port of the gates' own reverse proxy, or nothing if that is off. */}}
{{- define "tollgate.proxyPort" -}}
{{- with .Values.gate.config.proxy }}{{ .listen | default "" | splitList ":" | last }}{{ end -}}
{{- end -}}

{{- define "tollgate.gateScheme" -}}
{{- ternary "HTTP" "HTTPS" (empty (include "tollgate.config" (list . "gate") | fromYaml).public_tls) -}}
{{- end -}}

{{/* How a Service is reached. Takes its values. */}}
{{- define "tollgate.exposure" -}}
type: {{ .type }}
{{- range $field := list "loadBalancerIP" "loadBalancerSourceRanges" "loadBalancerClass" "externalTrafficPolicy" }}
{{- with get $ $field }}
{{ $field }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- end -}}
