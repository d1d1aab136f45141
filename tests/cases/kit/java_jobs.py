"""One JVM runs 12 jobs in turn, each of which opens the clock. Needs build/java."""

import os
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

JOB = r"""
public class Job {
  public static void run(String page) {
    try (var clock = spanclock.Clock.open(java.nio.file.Path.of(page))) {
      clock.waitPast(clock.nextId().timeNs(), java.time.Duration.ofSeconds(5));
    }
  }
}
"""
HOST = r"""
import java.lang.ref.WeakReference;
import java.net.*;
import java.nio.file.Path;
public class Host {
  static int failed, collected;
  static String first = "";
  static void job(ClassLoader loader, String page, int number) throws Exception {
    var worker = new Thread(() -> {
      try {
        loader.loadClass("Job").getMethod("run", String.class).invoke(null, page);
      } catch (Exception error) {
        Throwable cause = error.getCause();
        if (!(cause instanceof LinkageError)) { error.printStackTrace(); System.exit(4); }
        if (failed++ > 0) return;
        first = "; the first was job " + number + ": " + cause.getClass().getSimpleName();
        for (Throwable more : cause.getSuppressed()) first += ", " + more.getMessage();
      }
    });
    if (Boolean.getBoolean("pooled")) worker.run();
    else worker.start();
    worker.join();
  }
  public static void main(String[] words) throws Exception {
    URL[] path = {Path.of(words[0]).toUri().toURL(), Path.of(words[1]).toUri().toURL()};
    var shared = Boolean.getBoolean("shared") ? new URLClassLoader(path) : null;
    for (int number = 1; number <= 12; number++) {
      var loader = shared != null ? shared : new URLClassLoader(path);
      job(loader, words[2], number);
      if (shared != null) continue;
      loader.close();
      var gone = new WeakReference<>(loader);
      loader = null;
      for (int n = 0; n < 3; n++) { System.gc(); Thread.sleep(100); }
      if (gone.get() == null) collected++;
    }
    System.out.println(failed + " of 12 jobs could not load the jar (" + collected
        + " class loaders were collected)" + first);
    long copies = java.nio.file.Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains("libspanclock_jni") && line.contains("r-x")).count();
    System.out.println(copies + " copies of the library are left");
    boolean excused = collected < 12 && Boolean.getBoolean("mayLinger");
    System.exit(failed > 0 || copies > 6 && !excused ? 3 : 0);
  }
}
"""


def play(shared: bool = False, pooled: bool = False, may_linger: bool = False) -> None:
    """The jobs may share a class loader, or a thread. With `may_linger`, copies of the library
    count as a leak only if every class loader was collected."""
    properties = {"shared": shared, "pooled": pooled, "mayLinger": may_linger}
    tools = Path(os.environ["JAVA_HOME"], "bin") if "JAVA_HOME" in os.environ else Path()
    jar = Path(os.environ.get("CASE_JAR", "build/java/spanclock.jar")).resolve()
    with cluster() as (folder, nodes):
        (folder / "Job.java").write_text(JOB)
        (folder / "Host.java").write_text(HOST)
        if subprocess.run(
            [tools / "javac", "-cp", jar, "-d", folder / "job", folder / "Job.java"]
        ).returncode:
            sys.exit(2)
        done = subprocess.run(
            [tools / "java", f"-Djava.io.tmpdir={folder}", "-XX:SoftRefLRUPolicyMSPerMB=0"]
            + [f"-D{name}={value}" for name, value in properties.items()]
            + [folder / "Host.java", folder / "job", jar, nodes["hosts"][0]["page"]],
            capture_output=True,
            text=True,
            timeout=120,
        )
    if done.returncode not in (0, 3):
        print("could not set the scene:", done.stdout, done.stderr[-800:])
        sys.exit(2)
    verdict(done.returncode, done.stdout.strip())
