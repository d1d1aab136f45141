module spanclock

go 1.19
