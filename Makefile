TOOLS := $(addprefix bin/,buf protoc-gen-go protoc-gen-connect-go protoc-gen-openapiv2 staticcheck)
TOOL_PACKAGES = $(filter-out %/helm %/gotestsum,$(shell go list -C tools tool)) # Helm is slow to build, and tests wait only for gotestsum
TYPESCRIPT := client/typescript

# Tests that start clusters run after the others, which would starve them on a small machine.
packages = $(filter-out %/clustertest,$(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep $(1) clustertest | cut -d' ' -f1))

# The tests of these packages only compute, so a busy machine can slow them but not fail them.
SIMULATIONS = $(shell go list ./lab/banksim ./lab/saved ./lab/sim ./internal/replog/replica)
COMPUTING = $(filter-out $(SIMULATIONS),$(shell go list . ./internal/keeper/store/... ./internal/policy/... \
	./internal/gate/diskcopy ./internal/keeper/fair ./lab/model ./lab/spendable ./lab/verify))

# Where `debs` is asked for too, what needs Debian's packages waits for them.
DEBS := $(filter debs,$(MAKECMDGOALS))

# gotest is `go test`, but it also keeps all that the tests print, and how long each took, in RESULTS.
RESULTS := out/test
gotest = mkdir -p $(RESULTS) && bin/gotestsum --format standard-quiet --hide-summary skipped --jsonfile $(RESULTS)/$@.json --

.PHONY: kubernetes build up release bench compare plant faults fuzz test debs nodes lint compute unit sim e2e alone generate generated

build:
	go build -o bin/ ./cmd/...

up: build
	@bin/tollgate-lab up --sample

# A commit that is tagged v1.2.3 is release 1.2.3. Any other comes before the changelog's first, as in 1.2.3-dev.g85b82f1.
VERSION ?= $(or $(patsubst v%,%,$(shell git describe --tags --exact-match --match 'v[0-9]*' --dirty 2>/dev/null)),\
	$(shell awk '/^## [0-9]/ { print $$2; exit }' CHANGELOG.md)-dev.g$(shell git describe --always --exclude '*' --dirty))
SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct)
DIST ?= dist
release: export SOURCE_DATE_EPOCH := $(SOURCE_DATE_EPOCH)
release: bin/helm bin/release $(TYPESCRIPT)/dist
	rm -f $(DIST)/tollgate[-_]* $(DIST)/SHA256SUMS
	bin/release -version $(VERSION) -time $(SOURCE_DATE_EPOCH) -out $(DIST)
	bin/helm package deploy/helm/tollgate --version $(VERSION) --app-version $(VERSION) --destination $(DIST)
	copy=$$(mktemp -d) && cp -r $(TYPESCRIPT)/package.json $(TYPESCRIPT)/dist $$copy && cp docs/typescript.md $$copy/README.md && cd $$copy && \
		npm pkg set version=$(VERSION) && npm pack --silent --pack-destination $(abspath $(DIST)) && rm -r $$copy
	cd $(DIST) && sha256sum * > SHA256SUMS

# The benchmark, as in `make bench SCALE=0.1 FLAGS='--protocol http --duration 1m'`.
# Its last three lines are its figures, so a missed bar (which it names) does not fail it.
# `make bench BENCH=steady` runs another scenario.
SCALE ?= 1
BENCH ?= plans
bench: build
	@bin/tollgate-lab run $(BENCH) --scale $(SCALE) --out .tollgate/bench --promises-only $(FLAGS)

# Plain HTTP beside nginx and Redis, as in `make compare SCALE=0.1 FLAGS='--duration 20s'`.
compare: build
	.ci/install nginx redis-server
	@bin/tollgate-lab compare --scale $(SCALE) $(FLAGS)

# Shows that the verifier can fail: it must catch a bug planted against each promise.
plant: build
	@bin/tollgate-lab plant
	go test ./lab/banksim -run 'TestEveryRuleIsNeeded|TestTuningCannot' -rules -timeout 120m

# Every scenario of faults but the half-hour mix, one at a time: about 20 minutes. WAN=harsh for the other network.
WAN ?= normal
faults: build
	@failed=; for s in $(filter-out %/mix.yaml,$(wildcard lab/scenarios/faults/*.yaml)); do \
		bin/tollgate-lab run $$s --wan $(WAN) --out .tollgate/faults/$$(basename $$s .yaml) $(FLAGS) || failed="$$failed $$s"; \
	done; [ -z "$$failed" ] || { echo "FAILED:$$failed"; exit 1; }

# Installs and upgrades the chart on a real Kubernetes control plane, on loopback. KUBERNETES is a folder that has etcd, kubectl,
# kube-apiserver, kube-controller-manager and kube-scheduler. By default micromamba installs them, so `make test` leaves this out.
KUBERNETES ?= out/kubernetes/bin
kubernetes: bin/helm $(KUBERNETES)/kube-apiserver
	KUBERNETES=$(abspath $(KUBERNETES)) go test -count=1 -v -run TestTheChartOnAControlPlane ./deploy

out/kubernetes/bin/kube-apiserver:
	micromamba create --yes --quiet --prefix $(CURDIR)/out/kubernetes --channel conda-forge etcd kubernetes-server kubernetes-client

# Gives every fuzz target a turn, as in `make fuzz FUZZTIME=5m`. `make test` runs only their seeds.
FUZZTIME ?= 20s
fuzz:
	@git grep -o '^func Fuzz\w*' -- '*_test.go' | while IFS=': ' read file _ target; do \
		echo "$$target"; \
		go test ./$${file%/*} -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) $(FLAGS) || exit 1; \
	done

# First comes all that only computes, side by side, which also leaves the later tests little to compile. Those have sockets
# and so timeouts, and each kind has the machine to itself.
# A failure does not stop the later tests, and the last lines give every failure's name and message.
test:
	.ci/install gcc
	@rm -rf $(RESULTS); status=0; \
	$(MAKE) --keep-going -j$$(($$(nproc) / 4 + 2)) --output-sync=target DIST=out/dist \
		debs compute nodes release lint sim bin/openapi tools/kubernetes/node_modules || status=$$?; \
	$(MAKE) --keep-going -j1 unit e2e alone || status=$$?; \
	.ci/summary $(RESULTS)/*.json; exit $$status

debs:
	.ci/install

nodes: bin/gotestsum
	@$(gotest) -race -timeout 30m -count=1 ./lab/cluster/clustertest

lint: $(TOOLS)
	@! gofmt -l . | grep . || { echo 'Run gofmt -w on these.'; exit 1; }
	go vet ./...
	go vet -C tools ./...
	bin/staticcheck ./...
	bin/buf lint
	bin/buf format --diff --exit-code

# The store's tests take longest, so they wait neither for Debian's packages nor for the others to compile.
.PHONY: compute-store compute-others
compute: compute-store compute-others

compute-store: bin/gotestsum
	@$(gotest) -race -timeout 60m -skip ^TestAlone_ $(filter %/store,$(COMPUTING))

compute-others: bin/gotestsum | $(DEBS)
	@$(gotest) -race -timeout 60m -skip ^TestAlone_ $(filter-out %/store,$(COMPUTING))

unit: bin/gotestsum $(TOOLS)
	@$(gotest) -race -timeout 30m -skip ^TestAlone_ $(filter-out $(COMPUTING) $(SIMULATIONS),$(call packages,-v))

# Each run of a simulation is one goroutine, so the race detector would only make it nine times slower.
# Package fair runs here too, because under the detector its tests keep to one processor.
sim: bin/gotestsum
	@$(gotest) -timeout 60m $(SIMULATIONS) ./internal/keeper/fair

# No result is cached, since these tests run programs that `go test` knows nothing of.
# The race detector now and then stops a whole process, and so all of its tests' callers at once.
# So package e2e runs as four, divided by the names of its tests.
E2E_PARTS := e2e-1 e2e-2 e2e-3 e2e-4
.PHONY: e2e-others $(E2E_PARTS)
e2e: bin/gotestsum $(TOOLS)
	@$(MAKE) --keep-going -j5 --output-sync=target e2e-others $(E2E_PARTS)

e2e-others: bin/gotestsum $(TOOLS)
	@$(gotest) -race -timeout 120m -count=1 -skip ^TestAlone_ $(filter-out %/e2e,$(call packages))

e2e-1: WHICH := -run '^TestA[A-L]'
e2e-2: WHICH := -run '^TestA([^A-L]|$$)' -skip ^TestAlone_
e2e-3: WHICH := -run '^Test[B-O]'
e2e-4: WHICH := -skip '^Test[A-O]'
$(E2E_PARTS): bin/gotestsum $(TOOLS)
	@$(gotest) -race -timeout 120m -count=1 $(WHICH) ./e2e

# A test named TestAlone_... fills the cores while it holds a promise to the clock. Beside others it would
# starve them and be starved, so these run last, one at a time. With 32 cores or more, one runs on each 16.
# The slowest packages go first, so that none is left to run by itself at the end.
ALONE = $(sort $(dir $(shell grep -rl --include='*_test.go' '^func TestAlone_' ./*/)))
SLOWEST_ALONE := ./internal/keeper/ ./e2e/ ./internal/gate/front/
alone: bin/gotestsum
	@$(gotest) -race -timeout 30m -count=1 -p $$(.ci/own-cores) -exec $(CURDIR)/.ci/own-cores -parallel 1 -run ^TestAlone_ \
		$(SLOWEST_ALONE) $(filter-out $(SLOWEST_ALONE),$(ALONE))

generate: $(TOOLS)
	bin/buf format -w
	$(MAKE) generated

# A test gives this another folder to write to, and compares.
INTO ?= .
generated: $(TOOLS) bin/openapi $(TYPESCRIPT)/node_modules
	bin/buf generate --output $(INTO)
	bin/buf generate --output $(INTO) --template buf.gen.clients.yaml
	cd $(INTO)/$(TYPESCRIPT)/src/gen && printf 'export * from "./%s";\n' tollgate/v1/*.ts | sed 's/\.ts"/.js"/' > index.ts
	bin/openapi api/openapi.base.yaml $(INTO)/out/swagger/apidocs.swagger.json $(INTO)/api/openapi.yaml

$(TOOLS) &: tools/go.mod
	go build -C tools -o ../bin/ $(TOOL_PACKAGES)
	@touch $(TOOLS)

bin/gotestsum: tools/go.mod
	go build -C tools -o ../bin/ gotest.tools/gotestsum && touch $@

bin/helm: tools/go.mod
	go build -C tools -o ../bin/ helm.sh/helm/v4/cmd/helm && touch $@

bin/release bin/openapi: bin/%: tools/go.mod $(wildcard tools/*/*.go)
	go build -C tools -o ../bin/ ./$* && touch $@

$(TYPESCRIPT)/dist: $(TYPESCRIPT)/node_modules $(shell find $(TYPESCRIPT)/src $(TYPESCRIPT)/test $(TYPESCRIPT)/tsconfig.json)
	rm -rf $@ && cd $(TYPESCRIPT) && npm run --silent build || { rm -rf dist; exit 1; }

%/node_modules: %/package-lock.json | $(DEBS)
	cd $* && npm ci --ignore-scripts --no-audit --no-fund && touch node_modules
