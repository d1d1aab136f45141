# One release runs beside this one, and all stored data opens

0.4.0 still had code for running beside each of 0.1.0 to 0.3.0, though the manual said not to skip a release.
