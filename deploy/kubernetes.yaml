# Five voters and two gateways. docs/containers.md has the steps that create the namespace, the Secrets, the cluster and the ConfigMap with its ID.
apiVersion: v1
kind: Service
metadata: {name: members, namespace: quorlog}
spec:
  clusterIP: None
  # A voter becomes ready only after the others have reached it by name.
  publishNotReadyAddresses: true
  selector: {app: quorlog}
  ports: [{name: native, port: 7400}, {name: https, port: 7401}]
---
apiVersion: v1
kind: Service
metadata: {name: gateways, namespace: quorlog}
spec:
  selector: {app: quorlog, role: gateway}
  ports: [{name: native, port: 7400}, {name: https, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: voter, namespace: quorlog}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: quorlog, role: voter}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: voter, namespace: quorlog}
spec:
  replicas: 5
  serviceName: members
  # The default starts a pod only once the previous one is ready, and no voter is ready alone.
  podManagementPolicy: Parallel
  # DNS caches must have a voter's new address before an update replaces the next voter.
  minReadySeconds: 60
  selector: {matchLabels: {app: quorlog, role: voter}}
  template:
    metadata: {labels: {app: quorlog, role: voter}}
    spec:
      # A Service named quorlog would otherwise set variables that start with QUORLOG_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # It must exceed QUORLOG_DRAIN_TIMEOUT by 20 s.
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: quorlog, role: voter}}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: quorlog, role: voter}}}
      containers:
        - name: quorlog
          image: registry.example.com/quorlog:VERSION
          args: [serve]
          env:
            - {name: QUORLOG_ROLE, value: voter}
            - {name: QUORLOG_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUORLOG_LISTEN, value: ":7400"}
            # The value is empty unless the pod has this label. docs/zones.md says how it gets there.
            - {name: QUORLOG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: QUORLOG_DRAIN_TIMEOUT, value: 8s}
            - {name: QUORLOG_ADVERTISE, value: "$(QUORLOG_NAME).members.quorlog.svc:7400"}
            - {name: QUORLOG_CREDENTIALS, value: "/etc/quorlog/$(QUORLOG_NAME)"}
            - {name: QUORLOG_DATA_DIR, value: /var/lib/quorlog}
            - name: QUORLOG_VOTERS
              value: >-
                voter-0=voter-0.members.quorlog.svc:7400,
                voter-1=voter-1.members.quorlog.svc:7400,
                voter-2=voter-2.members.quorlog.svc:7400,
                voter-3=voter-3.members.quorlog.svc:7400,
                voter-4=voter-4.members.quorlog.svc:7400
          ports:
            - {name: native, containerPort: 7400}
            - {name: gossip, containerPort: 7400, protocol: UDP}
            - {name: https, containerPort: 7401}
          startupProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /healthz}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          # A CPU limit would pause the process whenever it is reached.
          resources: {requests: {cpu: "4", memory: 8Gi}, limits: {memory: 8Gi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quorlog}
            - {name: voter-0, mountPath: /etc/quorlog/voter-0, readOnly: true}
            - {name: voter-1, mountPath: /etc/quorlog/voter-1, readOnly: true}
            - {name: voter-2, mountPath: /etc/quorlog/voter-2, readOnly: true}
            - {name: voter-3, mountPath: /etc/quorlog/voter-3, readOnly: true}
            - {name: voter-4, mountPath: /etc/quorlog/voter-4, readOnly: true}
      # The pods share one template, so each mounts all these Secrets. A member refuses keys with the default mode, 0644.
      volumes:
        - {name: voter-0, secret: {secretName: voter-0, defaultMode: 0440}}
        - {name: voter-1, secret: {secretName: voter-1, defaultMode: 0440}}
        - {name: voter-2, secret: {secretName: voter-2, defaultMode: 0440}}
        - {name: voter-3, secret: {secretName: voter-3, defaultMode: 0440}}
        - {name: voter-4, secret: {secretName: voter-4, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway, namespace: quorlog}
spec:
  replicas: 2
  serviceName: members
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: quorlog, role: gateway}}
  template:
    metadata: {labels: {app: quorlog, role: gateway}}
    spec:
      # A Service named quorlog would otherwise set variables that start with QUORLOG_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # It must exceed QUORLOG_DRAIN_TIMEOUT by 20 s.
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: quorlog
          image: registry.example.com/quorlog:VERSION
          args: [serve]
          env:
            - {name: QUORLOG_ROLE, value: gateway}
            - {name: QUORLOG_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUORLOG_LISTEN, value: ":7400"}
            # The value is empty unless the pod has this label. docs/zones.md says how it gets there.
            - {name: QUORLOG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: QUORLOG_DRAIN_TIMEOUT, value: 8s}
            - {name: QUORLOG_ADVERTISE, value: "$(QUORLOG_NAME).members.quorlog.svc:7400"}
            - {name: QUORLOG_CREDENTIALS, value: "/etc/quorlog/$(QUORLOG_NAME)"}
            # The pod starts once this ConfigMap exists.
            - {name: QUORLOG_CLUSTER_ID, valueFrom: {configMapKeyRef: {name: cluster, key: id}}}
            - name: QUORLOG_JOIN
              value: >-
                voter-0.members.quorlog.svc:7400,
                voter-1.members.quorlog.svc:7400,
                voter-2.members.quorlog.svc:7400,
                voter-3.members.quorlog.svc:7400,
                voter-4.members.quorlog.svc:7400
          ports:
            - {name: native, containerPort: 7400}
            - {name: gossip, containerPort: 7400, protocol: UDP}
            - {name: https, containerPort: 7401}
          startupProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /healthz}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          # A CPU limit would pause the process whenever it is reached.
          resources: {requests: {cpu: "1", memory: 1Gi}, limits: {memory: 1Gi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: gateway-0, mountPath: /etc/quorlog/gateway-0, readOnly: true}
            - {name: gateway-1, mountPath: /etc/quorlog/gateway-1, readOnly: true}
      # The pods share one template, so each mounts all these Secrets. A member refuses keys with the default mode, 0644.
      volumes:
        - {name: gateway-0, secret: {secretName: gateway-0, defaultMode: 0440}}
        - {name: gateway-1, secret: {secretName: gateway-1, defaultMode: 0440}}
