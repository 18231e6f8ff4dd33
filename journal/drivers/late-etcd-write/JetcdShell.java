import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import java.time.Duration;

/** For each input line "KEY BYTE_COUNT", puts a row with a timeout of 2 s and prints the result. */
void main(String[] arguments) {
  ClientInterceptor timeout =
      new ClientInterceptor() {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(
            MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
          return next.newCall(method, options.withDeadlineAfter(Duration.ofSeconds(2)));
        }
      };
  Client client = Client.builder().endpoints("http://" + arguments[0]).interceptor(timeout).build();
  for (String line; (line = IO.readln()) != null; ) {
    String[] words = line.split(" ");
    ByteSequence value = ByteSequence.from("x".repeat(Integer.parseInt(words[1])), UTF_8);
    IO.println(
        client
            .getKVClient()
            .put(ByteSequence.from(words[0], UTF_8), value)
            .handle((_, error) -> error == null ? "OK" : error.toString().replace('\n', ' '))
            .join());
  }
}
