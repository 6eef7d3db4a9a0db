{{- define "tollgate.keeperSettings" -}}
env:
  - name: POD_INDEX
    valueFrom:
      fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
  - {name: TOLLGATE_KEEPER_NAME, value: "{{ .Values.region }}/keeper-$(POD_INDEX)"}
  - {name: TOLLGATE_KEEPER_TLS_CA, value: /etc/tollgate/tls/keeper-$(POD_INDEX)/ca.pem}
  - {name: TOLLGATE_KEEPER_TLS_CERT, value: /etc/tollgate/tls/keeper-$(POD_INDEX)/cert.pem}
  - {name: TOLLGATE_KEEPER_TLS_KEY, value: /etc/tollgate/tls/keeper-$(POD_INDEX)/key.pem}
  - {name: TOLLGATE_KEEPER_ADMIN_TLS_CERT, value: $(TOLLGATE_KEEPER_TLS_CERT)}
  - {name: TOLLGATE_KEEPER_ADMIN_TLS_KEY, value: $(TOLLGATE_KEEPER_TLS_KEY)}
  - name: TOLLGATE_KEEPER_ADMIN_TOKEN_SHA256
    valueFrom:
      secretKeyRef: {name: {{ .Values.secrets.admin }}, key: token-sha256}
  {{- with .Values.keeper.env }}{{ toYaml . | nindent 2 }}{{ end }}
volumeMounts:
  - {name: config, mountPath: /etc/tollgate/config, readOnly: true}
  - {name: tls, mountPath: /etc/tollgate/tls, readOnly: true}
  - {name: data, mountPath: /var/lib/tollgate}
  {{- with .Values.keeper.extraVolumeMounts }}{{ toYaml . | nindent 2 }}{{ end }}
{{- end }}
{{- if not .Values.gatesOnly }}
{{- $name := printf "%s-keeper" (include "tollgate.name" .) }}
{{- $role := list . "keeper" }}
{{- $keepers := (include "tollgate.keepers" . | fromJson).here }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
data:
  keeper.yaml: | {{- include "tollgate.config" $role | nindent 4 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  serviceName: {{ $name }}s
  replicas: {{ len $keepers }}
  # A keeper is ready only once others are up, so none may wait for another to start. Updates still go one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tollgate.selector" $role | nindent 6 }}
  volumeClaimTemplates:
    - {{- include "tollgate.volumeClaim" .Values.keeper.storage | nindent 6 }}
  template: {{- include "tollgate.pod" $role | nindent 4 }}
      # It stays for gates that are stopping too, to take their quota.
      terminationGracePeriodSeconds: 60
      {{- if .Values.keeper.migrate }}
      initContainers:
        - {{- merge (dict "name" "migrate" "args" (list "migrate" "--config" "/etc/tollgate/config/keeper.yaml")) (include "tollgate.container" $role | fromYaml) | toYaml | nindent 10 }}
          {{- include "tollgate.keeperSettings" . | nindent 10 }}
      {{- end }}
      containers:
        - {{- include "tollgate.container" $role | nindent 10 }}
          {{- include "tollgate.keeperSettings" . | nindent 10 }}
          ports:
            - {name: nodes, containerPort: 7400}
            - {name: admin, containerPort: 7401}
          # Opening a large state, or migrating it, can take minutes.
          startupProbe:
            httpGet: {path: /livez, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          # A restart does not cure a keeper that is cut off, so liveness does not ask /readyz.
          livenessProbe:
            httpGet: {path: /livez, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
      volumes:
        - name: config
          configMap: {name: {{ $name }}}
        - name: tls
          projected:
            defaultMode: 288 # 0440
            sources:
              {{- range $i, $_ := $keepers }}
              - secret:
                  name: {{ $.Values.secrets.keeperPrefix }}{{ $i }}
                  items:
                    {{- range list "ca.pem" "cert.pem" "key.pem" }}
                    - {key: {{ . }}, path: keeper-{{ $i }}/{{ . }}}
                    {{- end }}
              {{- end }}
        {{- with .Values.keeper.extraVolumes }}{{ toYaml . | nindent 8 }}{{ end }}
---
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
    - {name: admin, port: 7401, targetPort: admin}
{{- $service := .Values.keeper.service }}
{{- range $i, $keeper := $keepers }}
{{- /* A keeper is named as us-east/keeper-0, or as keeper-0 in whichever region this is. */}}
{{- $own := get $service.annotationsByKeeper $keeper.name | default (get $service.annotationsByKeeper (base $keeper.name)) | default dict }}
{{- $ip := get $service.loadBalancerIPByKeeper $keeper.name | default (get $service.loadBalancerIPByKeeper (base $keeper.name)) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-{{ $i }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
  {{- with merge dict $own $service.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  {{- include "tollgate.exposure" (merge (dict "loadBalancerIP" $ip) $service) | nindent 2 }}
  # A keeper becomes ready by hearing from the others, and an operator must reach one that is not ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "tollgate.selector" $role | nindent 4 }}
    statefulset.kubernetes.io/pod-name: {{ $name }}-{{ $i }}
  ports:
    - {name: nodes, port: 7400, targetPort: nodes}
    - {name: admin, port: 7401, targetPort: admin}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tollgate.labels" $role | nindent 4 }}
spec:
  # A keeper that is not ready does hold up a drain: the cluster may be short of voters, and need this one.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tollgate.selector" $role | nindent 6 }}
{{- end }}
