# Four gateways for the nodes of kubernetes.yaml, whose ConfigMap they share. For the namespace payments:
#
#   hosts=$(printf 'tidemark-gateway-%d.tidemark-gateway.payments.svc.cluster.local@tidemark,' 0 1 2 3)
#   ./tidemark init --dir prod --gateways "${hosts%,}" --gateway-alias tidemark-ingest.payments.svc.cluster.local
#   kubectl -n payments create secret generic tidemark-gateway-tls --from-file=prod/tls/gateways
#   kubectl -n payments apply -f kubernetes-gateways.yaml
#
# Applications then use https://tidemark-ingest.payments.svc.cluster.local:7400.
apiVersion: v1
kind: Service
metadata:
  name: tidemark-ingest
spec:
  selector: {app: tidemark-gateway}
  ports:
    - {name: client, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: tidemark-gateway
spec:
  clusterIP: None
  selector: {app: tidemark-gateway}
  ports:
    - {name: client, port: 7400}
---
apiVersion: apps/v1
# A gateway stores nothing. But each needs a name of its own, which is that of its certificate.
kind: StatefulSet
metadata:
  name: tidemark-gateway
spec:
  serviceName: tidemark-gateway
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tidemark-gateway}
  template:
    metadata:
      labels: {app: tidemark-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # Gateways on one machine share its clock, which would then have several votes.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark-gateway}
      containers:
        - name: tidemark-gateway
          image: tidemark:0.4.0
          command:
            - bash
            - -c
            - |
              exec /opt/tidemark/tidemark gateway --config /etc/tidemark/cluster.toml \
                --name "tidemark-g${POD##*-}" --region tidemark --listen 0.0.0.0:7400
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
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
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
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
            secretName: tidemark-tls
            items: [{key: ca.pem, path: ca.pem}]
        - {name: tls, secret: {secretName: tidemark-gateway-tls, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
