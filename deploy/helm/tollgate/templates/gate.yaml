{{- /* Fronts have the same objects as gates, and all of their values but how many there are. */}}
{{- range $kind := ternary (list "gate" "front") (list "gate") .Values.front.enabled }}
{{- with $ }}
{{- $name := printf "%s-%s" (include "tollgate.name" .) $kind }}
{{- $role := list . $kind }}
{{- $own := get .Values $kind }}
{{- $scheme := include "tollgate.gateScheme" . }}
{{- $proxyPort := include "tollgate.proxyPort" . }}
{{- $hasSpare := include "tollgate.hasSpare" $role }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
data:
  {{ $kind }}.yaml: | {{- include "tollgate.config" $role | nindent 4 }}
---
# Not a Deployment: a gate that comes back finds its volume, with any quota that it could not hand back.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  serviceName: {{ $name }}s
  {{- if not $own.autoscaling.enabled }}
  replicas: {{ $own.replicas }}
  {{- else }}
  {{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
  # As many as run now. If an upgrade left this out, Kubernetes would go back to one.
  replicas: {{ max .spec.replicas $own.autoscaling.minReplicas }}
  {{- end }}
  {{- end }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tollgate.selector" $role | nindent 6 }}
  {{- if .Values.gate.storage.enabled }}
  volumeClaimTemplates:
    - {{- include "tollgate.volumeClaim" .Values.gate.storage | nindent 6 }}
    {{- if $hasSpare }}
    - {{- include "tollgate.volumeClaim" (dict "name" "tollgate-spare" "size" .Values.gate.storage.spareSize "className" .Values.gate.storage.className) | nindent 6 }}
    {{- end }}
  {{- end }}
  template: {{- include "tollgate.pod" $role | nindent 4 }}
      terminationGracePeriodSeconds: {{ .Values.gate.terminationGracePeriodSeconds }}
      containers:
        - {{- include "tollgate.container" $role | nindent 10 }}
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - {name: TOLLGATE_GATE_NAME, value: "{{ .Values.region }}/{{ $kind }}-$(POD_INDEX)"}
            {{- if and $hasSpare (not (contains `"name":"TMPDIR"` (toJson .Values.gate.env))) }}
            - {name: TMPDIR, value: /var/lib/tollgate-spare}
            {{- end }}
            {{- with .Values.gate.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - {name: http, containerPort: 7480}
            - {name: grpc, containerPort: 7481}
            {{- if $.Values.gate.config.spoe }}
            - {name: spoe, containerPort: 7482}
            {{- end }}
            - {name: neighbours, containerPort: 7410}
            {{- with $proxyPort }}
            - {name: proxy, containerPort: {{ . }}}
            {{- end }}
          startupProbe:
            httpGet: {path: /livez, port: http, scheme: {{ $scheme }}}
            periodSeconds: 1
            failureThreshold: 300
          # A restart does not cure a stale gate, so liveness does not ask /readyz.
          livenessProbe:
            httpGet: {path: /livez, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 1
            failureThreshold: 2
          volumeMounts:
            - {name: config, mountPath: /etc/tollgate/config, readOnly: true}
            - {name: tls, mountPath: /etc/tollgate/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/tollgate}
            {{- if $hasSpare }}
            - {name: tollgate-spare, mountPath: /var/lib/tollgate-spare}
            {{- end }}
            {{- if .Values.gate.publicTLSSecret }}
            - {name: public, mountPath: /etc/tollgate/public, readOnly: true}
            {{- end }}
            {{- with .Values.gate.extraVolumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
      volumes:
        - name: config
          configMap: {name: {{ $name }}}
        - name: tls
          secret: {secretName: {{ get .Values.secrets (print $kind "s") }}, defaultMode: 288} # 0440
        {{- with .Values.gate.publicTLSSecret }}
        - name: public
          secret: {secretName: {{ . }}, defaultMode: 288}
        {{- end }}
        {{- if not .Values.gate.storage.enabled }}
        - name: data
          emptyDir: {}
        {{- end }}
        {{- with .Values.gate.extraVolumes }}{{ toYaml . | nindent 8 }}{{ end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
  {{- with .Values.gate.service.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  {{- include "tollgate.exposure" .Values.gate.service | nindent 2 }}
  selector: {{- include "tollgate.selector" $role | nindent 4 }}
  ports:
    - {name: http, port: 7480, targetPort: http}
    - {name: grpc, port: 7481, targetPort: grpc}
    {{- if $.Values.gate.config.spoe }}
    - {name: spoe, port: 7482, targetPort: spoe}
    {{- end }}
{{- if $proxyPort }}
---
# The proxy has a Service of its own, so that opening it to callers does not open the ports that believe what they are told of a call.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "tollgate.name" . }}{{ if eq $kind "front" }}-front{{ end }}-proxy
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
  {{- with .Values.gate.proxyService.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  {{- include "tollgate.exposure" .Values.gate.proxyService | nindent 2 }}
  selector: {{- include "tollgate.selector" $role | nindent 4 }}
  ports:
    - {name: proxy, port: {{ .Values.gate.proxyService.port | default $proxyPort }}, targetPort: proxy}
{{- end }}
---
# This one names each gate, for proxies and clients that fail over by themselves.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}s
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tollgate.selector" $role | nindent 4 }}
  ports:
    - {name: http, port: 7480, targetPort: http}
    - {name: grpc, port: 7481, targetPort: grpc}
    {{- if $.Values.gate.config.spoe }}
    - {name: spoe, port: 7482, targetPort: spoe}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  maxUnavailable: 1
  # A gate that is not ready decides nothing, so it must not hold up a drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "tollgate.selector" $role | nindent 6 }}
{{- with $own.autoscaling }}
{{- if .enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ .cpuPercent }}}
  {{- if eq $kind "gate" }}
  behavior:
    # One at a time, so that a gate's quota goes to a neighbour that is staying.
    scaleDown:
      policies:
        - {type: Pods, value: 1, periodSeconds: 60}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
