{{- if .Values.gateways.replicas }}
apiVersion: v1
kind: Service
metadata:
  name: tidemark-gateway
spec:
  clusterIP: None
  selector: {app: tidemark-gateway}
  ports:
    - {name: client, port: 7400}
{{- end }}
{{- range $region, $replicas := .Values.gateways.replicas }}
{{- $labels := dict "app" "tidemark-gateway" "region" $region | toJson }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $region }}-ingest
  annotations: {{ toJson $.Values.gateways.service.annotations }}
spec:
  type: {{ $.Values.gateways.service.type }}
  selector: {{ $labels }}
  ports:
    - {name: client, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $region }}-gateway
spec:
  maxUnavailable: 25%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
# A gateway stores nothing. But each needs a name of its own, which is that of its certificate.
kind: StatefulSet
metadata:
  name: {{ $region }}-gateway
spec:
  serviceName: tidemark-gateway
  replicas: {{ int $replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ toJson $.Values.gateways.podAnnotations }}
    spec:
      {{- include "tidemark.pod" (dict "root" $ "region" $region "app" "tidemark-gateway") | nindent 6 }}
      securityContext:
        {{- include "tidemark.user" . | nindent 8 }}
      containers:
        - name: tidemark-gateway
          {{- include "tidemark.container" (dict "root" $ "own" $.Values.gateways) | nindent 10 }}
          command:
            - bash
            - -c
            - |
              exec /opt/tidemark/tidemark gateway --config /etc/tidemark/cluster.toml \
                --name "{{ $region }}-g${POD##*-}" --region {{ $region }} --listen 0.0.0.0:7400
          ports:
            - {name: client, containerPort: 7400}
          readinessProbe:
            httpGet: {path: /readyz, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: client, scheme: HTTPS}
            initialDelaySeconds: 20
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/tidemark}
            - {name: authority, mountPath: /etc/tidemark/tls}
            - {name: tls, mountPath: /etc/tidemark/tls/gateways}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: tidemark}}
        # Of the nodes' Secret, only the authority's certificate. A gateway must not have a node's key.
        - name: authority
          secret:
            secretName: {{ quote $.Values.nodes.secret }}
            items: [{key: ca.pem, path: ca.pem}]
        - {name: tls, secret: {secretName: {{ quote $.Values.gateways.secret }}, defaultMode: 288}} # 0440
        - {name: tmp, emptyDir: {}}
{{- end }}
