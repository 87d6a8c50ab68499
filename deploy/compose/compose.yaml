# 12 hospitals with synthetic images, one container per node, each with only its own bundle. Needs Docker 26 or later.
#   docker compose run --build --rm setup
#   docker compose up --detach
#   docker compose run --rm operator status /bundle
name: padsum

x-node: &node
  image: padsum
  pull_policy: never
  init: true
  restart: unless-stopped
  # A server first lets the open rounds end.
  stop_grace_period: 90s
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # Pads exist only in memory: neither a core dump nor swap may write them to disk.
  ulimits: {core: 0}
  mem_limit: 2g
  memswap_limit: 2g
x-bundle: &bundle {type: volume, source: state, target: /bundle}
# Each hospital records its jobs in /dataset/ledgers.
x-dataset: &dataset {type: volume, source: state, target: /dataset, volume: {subpath: dataset}}

volumes:
  state:

services:
  setup:
    <<: *node
    profiles: [commands]
    build: {context: ../.., dockerfile: deploy/Dockerfile}
    restart: "no"
    volumes: ["state:/var/lib/padsum", "./federation.toml:/federation.toml:ro"]
    entrypoint: [sh, -ec]
    command:
      - |
        padsum data synthesize images
        padsum data import images --output dataset --one-image-per-patient --workers 2
        padsum init /federation.toml --output federation
  operator:
    <<: *node
    profiles: [commands]
    restart: "no"
    volumes: [{<<: *bundle, volume: {subpath: federation/operator-admin}}]
  coordinator-0:
    <<: *node
    command: [coordinator, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/coordinator-0}}]
  coordinator-1:
    <<: *node
    command: [coordinator, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/coordinator-1}}]
  coordinator-2:
    <<: *node
    command: [coordinator, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/coordinator-2}}]
  key-server-0:
    <<: *node
    command: [key-server, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/key-server-0}}]
  hospital-0:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-0}}, *dataset]
  hospital-1:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-1}}, *dataset]
  hospital-2:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-2}}, *dataset]
  hospital-3:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-3}}, *dataset]
  hospital-4:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-4}}, *dataset]
  hospital-5:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-5}}, *dataset]
  hospital-6:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-6}}, *dataset]
  hospital-7:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-7}}, *dataset]
  hospital-8:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-8}}, *dataset]
  hospital-9:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-9}}, *dataset]
  hospital-10:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-10}}, *dataset]
  hospital-11:
    <<: *node
    command: [hospital, /bundle]
    volumes: [{<<: *bundle, volume: {subpath: federation/hospital-11}}, *dataset]
