{{/*
Reads the cluster file, and refuses one that no pod could run. It gives, as JSON:
  sets       for each StatefulSet's name: its region, its first ordinal and its number of pods
  elsewhere  the members that are not in this namespace
  markDir    or ""
*/}}
{{- define "tidemark.cluster" -}}
{{- $file := required "Give the cluster file: --set-file clusterFile=prod/cluster.toml" .Values.clusterFile | fromToml }}
{{- if not $file.node }}
  {{- fail (printf "clusterFile has no nodes. Give its text, with --set-file. %s" ($file.Error | default "")) }}
{{- end }}
{{- if ne (dig "security" "certificates" "" $file) "tls" }}
  {{- fail "The cluster file needs [security] with certificates = \"tls\", as `tidemark init` writes it." }}
{{- end }}
{{- if has (dig "clock_bound" "0" $file) (list "0" "") }}
  {{- fail "A pod can't ask its machine's chronyd. Set clock_bound in the cluster file." }}
{{- end }}

{{- $domain := printf "tidemark.%s.svc.%s" .Release.Namespace .Values.clusterDomain }}
{{- $sets := dict }}
{{- $elsewhere := list }}
{{- range concat $file.node ($file.joined | default list) }}
  {{- $host := printf "%s.%s" .name $domain }}
  {{- if has .name ($file.removed | default list) }}
  {{- else if not (contains (printf ".%s:" $domain) .peer) }}
    {{- $elsewhere = append $elsewhere .name }}
  {{- else if not (and (eq .peer (printf "%s:7401" $host)) (hasSuffix ":7400" .client)) }}
    {{- fail (printf "%s must have the peer address %s:7401, and the client port 7400." .name $host) }}
  {{- else if not (regexMatch "^[a-z][a-z0-9-]*-(0|[1-9][0-9]*)$" .name) }}
    {{- fail (printf "%s is no name of a StatefulSet's pod, such as london-0." .name) }}
  {{- else if .zone }}
    {{- fail (printf "%s has a zone, and a StatefulSet can't keep one pod there. Make each zone a region." .name) }}
  {{- else if not (hasPrefix "/var/lib/tidemark/" (.data | default "")) }}
    {{- fail (printf "The data of %s must be below /var/lib/tidemark, its volume. Give `init` --data /var/lib/tidemark." .name) }}
  {{- else }}
    {{- $name := regexReplaceAll "-[0-9]+$" .name "" }}
    {{- $ordinal := regexFind "[0-9]+$" .name | atoi }}
    {{- $set := get $sets $name | default (dict "region" .region "first" $ordinal "last" $ordinal "pods" 0) }}
    {{- if ne $set.region .region }}
      {{- fail (printf "The nodes %s-N are in several regions. Give each region's a name of their own." $name) }}
    {{- end }}
    {{- $_ := set $sets $name (dict "region" .region "first" (min $set.first $ordinal) "last" (max $set.last $ordinal) "pods" (add1 $set.pods)) }}
  {{- end }}
{{- end }}

{{- $regions := dict }}
{{- range $name, $set := $sets }}
  {{- $_ := set $regions $set.region true }}
  {{- if ne (sub (add1 $set.last) $set.first) $set.pods }}
    {{- fail (printf "The members %s-%d to %s-%d have a gap, and a StatefulSet can have none. Remove nodes only from either end." $name $set.first $name $set.last) }}
  {{- end }}
{{- end }}
{{- range $region := keys $regions | sortAlpha }}
  {{- if and (gt (len $regions) 1) (not (dig $region "nodeSelector" "" $.Values.regions)) }}
    {{- fail (printf "Set regions.%s.nodeSelector. Without it, all regions' copies may share one zone." $region) }}
  {{- end }}
{{- end }}
{{- range $region := concat (keys .Values.regions) (keys .Values.gateways.replicas) }}
  {{- if not (has $region (dig "regions" "names" list $file)) }}
    {{- fail (printf "The cluster file has no region %s." $region) }}
  {{- end }}
{{- end }}
{{- if not (or $sets .Values.gateways.replicas) }}
  {{- fail (printf "No node has an address NAME.%s. Are the namespace and clusterDomain right?" $domain) }}
{{- end }}
{{- dict "sets" $sets "elsewhere" $elsewhere "markDir" (dig "settings" "mark_dir" "" $file) | toJson }}
{{- end }}
