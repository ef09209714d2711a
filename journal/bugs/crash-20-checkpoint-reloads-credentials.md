# A checkpoint made a voter exit on credentials that it had refused

An independent model tester copied a new key to a voter without its certificate. The voter refused it on SIGHUP and ran on, but exited when it later installed a checkpoint.

**Cause.** A voter calls `member.Open` again after a checkpoint, which read the credentials directory as a new process does.

**Fix.** The process keeps its credentials, and the warning about the refused ones, in `member.RetainedState`. Only SIGHUP reads the directory again.

**Cost.** None.

**Test.** The case `checkpoint_install_exits_on_refused_credentials`.
