apiVersion: v2
name: spanclock
description: Time intervals that prove which event came first
type: application
version: 0.7.1
appVersion: 0.7.1
