# This file has never been run.
# Three nodes to try things on, without keys, on ports 7700, 7710 and 7720 of this machine alone.
# After their first start, run: tideline cluster found --url http://127.0.0.1:7700
name: tideline

x-node: &node
  image: tideline
  pull_policy: never
  volumes: [cluster:/data]
  depends_on: {init: {condition: service_completed_successfully}}
  restart: on-failure
  stop_grace_period: 20s

services:
  init:
    image: tideline
    build: {context: .., dockerfile: deploy/Dockerfile}
    volumes: [cluster:/data]
    entrypoint: [sh, -c, test -e authority.key || tideline cluster init --insecure --folder . n1 n2 n3]
  n1: {<<: *node, command: node --config n1/node.toml, ports: ["127.0.0.1:7700:7700"]}
  n2: {<<: *node, command: node --config n2/node.toml, ports: ["127.0.0.1:7710:7700"]}
  n3: {<<: *node, command: node --config n3/node.toml, ports: ["127.0.0.1:7720:7700"]}

volumes:
  cluster:
