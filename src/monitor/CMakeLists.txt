pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
spanclock_part(monitor spanclock_admin spanclock_chart PkgConfig::httplib Threads::Threads)
spanclock_embed(spanclock_monitor status_page_html status_page.html)
spanclock_embed(spanclock_monitor status_page_script status_page.js)
