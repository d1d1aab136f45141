"""Right: any number of class loaders may hold the jar (docs/languages.md).
Trigger: four workers run jobs side by side, each job in a URLClassLoader of its own that is closed
when it ends. In the control each worker has its own copy of the jar. Needs build/java."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

HOST = r"""
import java.net.*;
import java.nio.file.Path;
import java.util.*;
public class Host {
  static final List<Throwable> failures = new Vector<>();
  static void job(String jar, String page) {
    try (var loader = new URLClassLoader(new URL[] {Path.of(jar).toUri().toURL()})) {
      var open = loader.loadClass("spanclock.Clock").getMethod("open", Path.class);
      ((AutoCloseable) open.invoke(null, Path.of(page))).close();
    } catch (Exception error) {
      if (!(error.getCause() instanceof LinkageError)) { error.printStackTrace(); System.exit(4); }
      failures.add(error.getCause());
    }
  }
  public static void main(String[] words) throws Exception {
    var workers = Arrays.stream(words).skip(1).map(jar -> new Thread(() -> {
      for (int n = 0; n < 100; n++) {
        var own = new Thread(() -> job(jar, words[0]));
        own.start();
        try { own.join(); } catch (InterruptedException never) {}
        if (n % 5 == 0) System.gc();
      }
    })).toList();
    workers.forEach(Thread::start);
    for (Thread worker : workers) worker.join();
    System.out.print(failures.size() + " of 400 jobs could not load the jar");
    failures.stream().limit(1).forEach(
        first -> System.out.print(": " + Arrays.toString(first.getSuppressed())));
    System.exit(failures.isEmpty() ? 0 : 3);
  }
}
"""
java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
with cluster() as (folder, nodes):
    (folder / "Host.java").write_text(HOST)
    jars = [
        shutil.copy("build/java/spanclock.jar", folder / f"{n * ('control' in sys.argv)}.jar")
        for n in range(4)
    ]
    done = subprocess.run(
        [java, f"-Djava.io.tmpdir={folder}", "-XX:SoftRefLRUPolicyMSPerMB=0", folder / "Host.java"]
        + [nodes["hosts"][0]["page"], *jars],
        capture_output=True,
        text=True,
        timeout=120,
    )
if done.returncode not in (0, 3):
    print("could not set the scene:", done.stdout, done.stderr[-800:])
    sys.exit(2)
verdict(done.returncode, done.stdout)
