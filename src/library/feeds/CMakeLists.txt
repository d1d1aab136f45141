spanclock_part(feeds spanclock_static spanclock_page spanclock_os Threads::Threads)
