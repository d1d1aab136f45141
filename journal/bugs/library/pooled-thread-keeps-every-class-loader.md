# A pool's thread kept every class loader

Found by the tester of clients, a model. Each job left a copy of the library.

**Cause.** A thread-local variable held a `Caller`, and so its class loader.

**Rule: threads hold only the JDK's types strongly.** That costs each call one more load.

**Test.** The case `pooled_thread_keeps_every_class_loader`.
