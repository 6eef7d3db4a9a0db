{{- /* This makes no object. It refuses values that values.schema.json allows, and that would have no effect or break a pod. */ -}}
{{- $keeper := .Values.keeper }}
{{- $gate := .Values.gate }}

{{- range $name, $service := dict "keeper.service" $keeper.service "gate.service" $gate.service "gate.proxyService" $gate.proxyService }}
  {{- range $field, $value := $service }}
    {{- if and $value (hasPrefix "loadBalancer" $field) (ne $service.type "LoadBalancer") }}
      {{- fail (printf "%s.%s needs type: LoadBalancer" $name $field) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- $here := list }}
{{- range (include "tollgate.keepers" . | fromJson).here }}{{ $here = append $here .name }}{{ end }}
{{- $anywhere := list }}
{{- range .Values.keepers }}{{ $anywhere = concat $anywhere (list .name (base .name)) }}{{ end }}
{{- range $field := list "annotationsByKeeper" "loadBalancerIPByKeeper" }}
  {{- range $name, $_ := get $keeper.service $field | default dict }}
    {{- if not (has $name $anywhere) }}
      {{- fail (printf "keeper.service.%s: %s is not listed under keepers" $field $name) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if and $keeper.service.loadBalancerIP (gt (len $here) 1) }}
  {{- fail "keeper.service.loadBalancerIP: each keeper needs an address of its own, so use loadBalancerIPByKeeper" }}
{{- end }}

{{- range $role, $settings := dict "keeper" (list "name" "tls" "admin_tls" "admin_token_sha256") "gate" (list "name") }}
  {{- $values := get $.Values $role }}
  {{- range $settings }}
    {{- if hasKey $values.config . }}
      {{- fail (printf "%s.config.%s would be ignored, since the chart sets it with variables: set yours under %s.env" $role . $role) }}
    {{- end }}
  {{- end }}
  {{- range $label, $_ := $values.podLabels }}
    {{- if hasKey (include "tollgate.labels" (list $ $role) | fromYaml) $label }}
      {{- fail (printf "%s.podLabels: the chart sets %s itself" $role $label) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- range $role, $ports := dict "keeper" (dict "listen" ":7400" "admin" ":7401") "gate" (dict "listen" ":7410" "http" ":7480" "grpc" ":7481" "spoe" ":7482") }}
  {{- range $setting, $port := $ports }}
    {{- if not (hasSuffix $port (toString (dig $setting $port (get $.Values $role).config))) }}
      {{- fail (printf "%s.config.%s must end in %s, which the Services and the probes use" $role $setting $port) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- if $gate.config.proxy }}
  {{- if not (regexMatch `^(0\.0\.0\.0|\[::\])?:[0-9]+$` (toString $gate.config.proxy.listen)) }}
    {{- fail "gate.config.proxy.listen: write a port on every address, as in :8080" }}
  {{- end }}
{{- else if or (ne $gate.proxyService.type "ClusterIP") $gate.proxyService.annotations }}
  {{- fail "gate.proxyService needs gate.config.proxy" }}
{{- end }}

{{- if and $gate.storage.className (not $gate.storage.enabled) }}
  {{- fail "gate.storage.className needs gate.storage.enabled" }}
{{- end }}
{{- if and .Values.front.autoscaling.enabled (not .Values.front.enabled) }}
  {{- fail "front.autoscaling needs front.enabled" }}
{{- end }}
{{- if and .Values.serviceAccount.annotations (not .Values.serviceAccount.create) }}
  {{- fail "serviceAccount.annotations needs serviceAccount.create" }}
{{- end }}
{{- if and .Values.podMonitor.enabled (ne (empty .Values.podMonitor.gateTLSConfig) (eq (include "tollgate.gateScheme" .) "HTTP")) }}
  {{- fail "podMonitor.gateTLSConfig and gate.publicTLSSecret go together: Prometheus must know the gates' certificate" }}
{{- end }}

{{- /* Nothing is opened to strangers, and no key leaves the pods' network in the clear, unless a value says so. */}}
{{- range $name, $service := dict "keeper.service" (ternary dict $keeper.service .Values.gatesOnly) "gate.service" $gate.service }}
  {{- if and (eq (toString $service.type) "LoadBalancer") (not $service.loadBalancerSourceRanges) }}
    {{- fail (printf "%s.loadBalancerSourceRanges: list the networks that may connect, since a load balancer may be public" $name) }}
  {{- end }}
{{- end }}
{{- $hasChosen := or $gate.publicTLSSecret $gate.config.public_tls $gate.config.plaintext }}
{{- range $name, $service := dict "gate.service" $gate.service "gate.proxyService" $gate.proxyService }}
  {{- if and (ne $service.type "ClusterIP") (not $hasChosen) }}
    {{- fail (printf "%s would take keys in the clear from outside: set gate.publicTLSSecret, or gate.config.plaintext: true if that network is private or the balancer ends TLS" $name) }}
  {{- end }}
{{- end }}

{{- /* The default once let in every pod of the namespace. An upgrade must not shut a running proxy out. */}}
{{- if and .Values.networkPolicy.enabled (not (hasKey .Values.networkPolicy "clients")) }}
  {{- with lookup "networking.k8s.io/v1" "NetworkPolicy" .Release.Namespace (printf "%s-gate" (include "tollgate.name" .)) }}
    {{- if not (contains "tollgate/client" (toJson .spec)) }}
      {{- fail "networkPolicy.clients: name the pods that may ask the gates, since the default is now only those with the label tollgate/client=true" }}
    {{- end }}
  {{- end }}
{{- end }}
