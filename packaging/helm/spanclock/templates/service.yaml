# Headless: it names every server's own address, and no packet passes through a proxy.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Servers become ready only after they have found each other.
  publishNotReadyAddresses: true
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports:
    - {name: hosts, port: 7340, protocol: UDP}
    - {name: control, port: 7341, protocol: UDP}
    - {name: http, port: 7342}
---
# The next three show a waiting server that the namespace is being deleted: the first two are empty, and the third is not.
# This one names the servers that are ready and not being deleted.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-staying
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports:
    - {name: control, port: 7341, protocol: UDP}
---
# A rollout may delete all servers' pods at once, if each is alone in its site. It leaves agents, if only unready ones.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-agents
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: agent
  # Nothing listens there, but some name servers list no Service without a port.
  ports:
    - {name: unused, port: 9, protocol: UDP}
---
# DNS denies an empty Service and a missing one alike. While this one is there, those two are not missing.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-published
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "spanclock.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports:
    - {name: control, port: 7341, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "spanclock.labels" . | nindent 6 }}
      app.kubernetes.io/component: server
