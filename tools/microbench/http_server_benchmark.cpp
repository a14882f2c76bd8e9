// The HTTP server thread's CPU time per request, and the memory of idle connections. See journal/transport.md.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "cpu_time.h"
#include "http/http_client.h"
#include "http/http_server.h"
#include "runtime/async.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

struct BenchmarkOptions {
  size_t connection_count = 4000;
  size_t requests_per_second = 4000;
  size_t body_bytes = 125'000;
  int reply_interval_ms = 1000;
  size_t duration_s = 4;
  std::string pem_file;
};

size_t read_resident_bytes() {
  size_t total_pages = 0;
  size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

// Like an insert, a request is answered at the end of an interval.
Task<HttpResponse> answer_with_size(EventLoop& loop, Duration interval, size_t body_size) {
  if (interval > 0s && body_size > 1) co_await sleep_until(loop, get_next_multiple(loop.get_time(), interval));
  co_return HttpResponse{.body = std::to_string(body_size)};
}

Task<> post_body(HttpClient& client, std::string url, size_t body_bytes) {
  const auto response =
      co_await client.send_request(url, {.method = "POST", .body = std::string(body_bytes, 'x')}, 30s);
  WINTRAIL_CHECK(response->body == std::to_string(body_bytes), "the server answered '{}'", response->body);
}

Task<> send_load(EventLoop& loop, const std::vector<std::unique_ptr<HttpClient>>& clients, std::string url,
                 BenchmarkOptions options) {
  TaskScope requests;
  const TimePoint start = loop.get_time();
  for (size_t index = 0; index < options.duration_s * options.requests_per_second; ++index) {
    co_await sleep_until(loop, start + Duration(1s) * index / options.requests_per_second);
    requests.spawn_task(post_body(*clients[index % clients.size()], url, options.body_bytes));
  }
  while (requests.get_task_count() > 0) co_await sleep_for(loop, 1ms);
}

void run_benchmark(const BenchmarkOptions& options) {
  const TlsOptions tls{options.pem_file, options.pem_file, options.pem_file};
  const bool uses_tls = !options.pem_file.empty();
  EventLoop server_loop;
  const auto server = make_http_server(
      server_loop, {.listen_address = "127.0.0.1:0",
                    .tls = uses_tls ? make_server_tls_context(tls) : nullptr,
                    .handle_request =
                        [&](HttpRequest request) {
                          return answer_with_size(server_loop, options.reply_interval_ms * 1ms, request.body.size());
                        },
                    .make_error_response = [](const HttpRequest&,
                                              const Error& error) { return HttpResponse{503, {}, error.message}; }});
  const std::string url = fmt::format("{}://127.0.0.1:{}", uses_tls ? "https" : "http", server->get_port());
  std::thread server_thread([&] { server_loop.run_loop(); });
  clockid_t server_clock{};
  pthread_getcpuclockid(server_thread.native_handle(), &server_clock);

  EventLoop loop;
  const HttpClientOptions client_options{.tls = uses_tls ? make_client_tls_context(tls) : nullptr, .idle_timeout = 1h};
  std::vector<std::unique_ptr<HttpClient>> clients(options.connection_count);
  const size_t initial_bytes = read_resident_bytes();
  for (auto& client : clients) {
    client = make_http_client(loop, client_options);
    loop.run_task(post_body(*client, url, 1));
  }
  fmt::print("{} bytes per idle connection, client and server together; ",
             (read_resident_bytes() - initial_bytes) / clients.size());

  loop.run_task(send_load(loop, clients, url, options));  // Warm-up.
  const double start = read_cpu_seconds(server_clock);
  loop.run_task(send_load(loop, clients, url, options));
  const double cpu_seconds = read_cpu_seconds(server_clock) - start;
  fmt::print("server: {:.3f} cores, {:.1f} us per request\n", cpu_seconds / options.duration_s,
             1e6 * cpu_seconds / (options.duration_s * options.requests_per_second));
  server_loop.stop_loop();
  server_thread.join();
}

}  // namespace
}  // namespace wintrail

int main(int argc, char** argv) {
  CLI::App app("Measures the HTTP server's CPU time and memory");
  wintrail::BenchmarkOptions options;
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.requests_per_second, "Requests per second")->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.body_bytes);
  app.add_option("--reply-interval-ms", options.reply_interval_ms, "0 answers at once");
  app.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--tls", options.pem_file, "A PEM file with a self-signed certificate for 127.0.0.1, and its key");
  CLI11_PARSE(app, argc, argv);
  wintrail::run_benchmark(options);
}
