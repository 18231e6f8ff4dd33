open module application {
  requires io.revmirror.client;
}
