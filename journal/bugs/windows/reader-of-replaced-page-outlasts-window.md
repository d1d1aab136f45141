# A reader of a replaced page outlasts the window

Found by the tester of the clients, a model.

The page was deleted and made anew, and the host then froze. A program went on reading the old page for two seconds, which no sync set right, so its wrong stamps lay past the window's end.

The agent now empties the old page once the new one is ready. The cost: a program that can't open the new page is refused at once.

Test: `reader_of_replaced_page_outlasts_window`.
