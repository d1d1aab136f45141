"""Right: where java.io.tmpdir is read-only or noexec, the jar loads the installed
libspanclock_jni.so, and any number of class loaders may hold the jar (docs/languages.md).
Trigger: the temporary folder is mounted noexec, as hardening guides ask, and three applications in
one JVM each bring the jar. The JVM lends the installed file to the first alone.
In the control the folder is not noexec. Needs build/java and root."""

import os
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

HOST = r"""
import java.net.*;
import java.nio.file.Path;
public class Host {
  public static void main(String[] words) throws Exception {
    var clocks = new java.util.ArrayList<Object>();
    String why = "";
    for (int n = 0; n < 3; n++) {
      var type = new URLClassLoader(new URL[] {Path.of(words[0]).toUri().toURL()})
          .loadClass("spanclock.Clock");
      try {
        Object clock = type.getMethod("open", Path.class).invoke(null, Path.of(words[1]));
        type.getMethod("nextId").invoke(clock);
        clocks.add(clock);
      } catch (java.lang.reflect.InvocationTargetException error) {
        why = ": " + error.getCause();
      }
    }
    System.out.println(clocks.size() + " of 3 class loaders could use the jar" + why);
    System.exit(clocks.size() == 3 ? 0 : clocks.isEmpty() ? 4 : 3);
  }
}
"""
java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
installed = next(Path("build").resolve().rglob("libspanclock_jni.so")).parent
option = "exec" if "control" in sys.argv else "noexec"
with cluster() as (folder, nodes):
    (folder / "Host.java").write_text(HOST)
    (folder / "tmp").mkdir()
    script = (
        f"mount -t tmpfs -o {option} none {folder}/tmp && {java} -Djava.io.tmpdir={folder}/tmp"
        f" -Djava.library.path={installed} {folder}/Host.java build/java/spanclock.jar"
        f" {nodes['hosts'][0]['page']}"
    )
    done = subprocess.run(["unshare", "-m", "sh", "-c", script], capture_output=True, text=True)
if done.returncode not in (0, 3):
    print("could not set the scene:", done.stdout, done.stderr[-800:])
    sys.exit(2)
verdict(done.returncode, done.stdout.strip())
