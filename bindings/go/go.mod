module spanclock.example/spanclock.git/bindings/go

go 1.19
