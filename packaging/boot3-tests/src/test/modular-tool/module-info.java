module application {
  requires io.revmirror.tools;
}
