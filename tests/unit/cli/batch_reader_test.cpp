#include "cli/batch_reader.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <zlib.h>
#include <zstd.h>

#include "cli/input_progress.h"
#include "support/seeded_random.h"
#include "unit/ingest/decoding.h"

namespace wintrail {
namespace {

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/dev/fd/{}", descriptor.get());
}

void write_bytes(const FileDescriptor& descriptor, std::string_view bytes) {
  ASSERT_EQ(write(descriptor.get(), bytes.data(), bytes.size()), bytes.size());
}

enum class Encoding : uint8_t { kPlain, kGzip, kZstd };

// Each element of `frames` is compressed separately, as by `cat a.gz b.gz`.
FileDescriptor make_file(const std::vector<std::string>& frames, Encoding encoding) {
  FileDescriptor file(memfd_create("input", 0));
  for (std::string frame : frames) {
    if (encoding == Encoding::kGzip) {
      gzFile output = gzdopen(dup(file.get()), "wb");
      gzwrite(output, frame.data(), frame.size());
      gzclose(output);
      continue;
    }
    if (encoding == Encoding::kZstd) {
      std::string compressed(ZSTD_compressBound(frame.size()), '\0');
      compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), frame.data(), frame.size(), 1));
      frame = compressed;
    }
    write_bytes(file, frame);
  }
  return file;
}

std::string read_all_batches(BatchReader& reader) {
  std::string text;
  while (const std::optional<LineBatch> batch = reader.read_batch(1s)) text += batch->body;
  return text;
}

RC_GTEST_PROP(BatchReaderTest, BatchesAreWholeLinesThatAddUpToTheInput, ()) {
  const auto text = *rc::gen::container<std::string>(rc::gen::element('a', 'b', 'c', '\n'));
  const size_t batch_bytes = *rc::gen::inRange(1, 20);
  const FileDescriptor file =
      make_file({text, text}, *rc::gen::element(Encoding::kPlain, Encoding::kGzip, Encoding::kZstd));
  BatchReader reader(get_descriptor_path(file), {.max_bytes = batch_bytes});
  std::string output;
  while (const std::optional<LineBatch> batch = reader.read_batch(1s)) {
    RC_ASSERT(output.empty() || output.ends_with('\n'));
    RC_ASSERT(batch->first_line_number == static_cast<uint64_t>(1 + std::ranges::count(output, '\n')));
    RC_ASSERT(batch->body.size() <= batch_bytes || batch->body.find('\n') >= batch->body.size() - 1);
    output += batch->body;
  }
  RC_ASSERT(output == text + text);
}

TEST(BatchReaderTest, ReadsHighlyCompressedLinesThatSpanManyChunks) {
  const std::string text = std::string((1 << 20) - 1, 'a') + '\n' + std::string(1 << 20, 'b');
  for (const Encoding encoding : {Encoding::kGzip, Encoding::kZstd}) {
    const FileDescriptor file = make_file({text}, encoding);
    BatchReader reader(get_descriptor_path(file), {.max_bytes = 1000});
    EXPECT_TRUE(read_all_batches(reader) == text);
  }
}

TEST(BatchReaderTest, TruncatedGzipYieldsItsCompleteLinesAndThenFails) {
  const FileDescriptor file = make_file({"one\ntwo\npartial"}, Encoding::kGzip);
  ASSERT_EQ(ftruncate(file.get(), lseek(file.get(), 0, SEEK_END) - 8), 0);
  BatchReader reader(get_descriptor_path(file), {.max_bytes = 1000});
  EXPECT_EQ(reader.read_batch(1s)->body, "one\ntwo\n");
  EXPECT_THROW(reader.read_batch(1s), Failure);
}

TEST(BatchReaderTest, RefusesAnOversizedLine) {
  const FileDescriptor file = make_file({std::string(RecordFramer::kMaxRecordBytes + 1, 'a')}, Encoding::kZstd);
  BatchReader reader(get_descriptor_path(file), {.max_bytes = 1000});
  EXPECT_THROW(read_all_batches(reader), Failure);
}

std::vector<std::string> read_batches(const std::string& text, size_t batch_bytes) {
  const FileDescriptor file = make_file({text}, Encoding::kPlain);
  BatchReader reader(get_descriptor_path(file), {.max_bytes = batch_bytes});
  std::vector<std::string> bodies;
  while (const std::optional<LineBatch> batch = reader.read_batch(1s)) bodies.push_back(batch->body);
  return bodies;
}

TEST(BatchReaderTest, JsonArrayBecomesOneLineForEachObject) {
  EXPECT_THAT(read_batches("\xef\xbb\xbf[\r\n {\"a\":[1,\n2]},{\"b\":\"\\\"],\"}]\n[{\"c\":{}}]", 1),
              testing::ElementsAre("{\"a\":[1, 2]}\n", "{\"b\":\"\\\"],\"}\n", "{\"c\":{}}\n"));
  for (const std::string text : {"[{main}] started, at last\n", "[", "\n[1, 2]\n[{\"a\":1}]\n"}) {
    EXPECT_THAT(read_batches(text, 1000), testing::ElementsAre(text));
  }
}

TEST(BatchReaderTest, PagesAreSplitAroundOtherLines) {
  const std::string page = "[{\"a\":1},{\"a\":2}]\n";
  const std::string lines = "{\"a\":1}\n{\"a\":2}\n";
  for (const std::string other : {"null\n", "{\"error\":1}\n", "200\n", "[INFO] a, b\n", "[null]\n",
                                  "a\n[{\"a\":1},...]\n[{\"a\":1},\n[{\"a\":1}] b\n\n"}) {
    const auto surround = [&](const std::string& text) { return fmt::format("{0}{0}{1}{0}", text, other); };
    EXPECT_THAT(read_batches(surround(page), 1000), testing::ElementsAre(surround(lines)));
  }
  for (const std::string json : {"null", "null\r\n", "{\"error\":1}"}) {
    EXPECT_THAT(read_batches(page + json, 1000), testing::ElementsAre(lines + json));
  }
  for (const std::string text : {"nu", "n\n", "null pointer\n", "[INFO]\n"}) {
    EXPECT_THAT(read_batches(page + text, 1000), testing::ElementsAre(page + text));
  }
}

// A batch's key covers its body, so a run under one key is stored once across an upgrade of the client.
TEST(BatchReaderTest, SendsTheBodiesOfTheLastReleaseForLinesAndArrays) {
  using testing::ElementsAre;
  const std::string lines = "\xef\xbb\xbf{\"a\":1}\r\n\r\n  text \r\n\nlast";
  EXPECT_THAT(read_batches(lines, 1000), ElementsAre(lines));
  EXPECT_THAT(read_batches(lines, 16), ElementsAre("\xef\xbb\xbf{\"a\":1}\r\n\r\n", "  text \r\n\nlast"));
  const std::string page = "[{\"a\":1}]\r\n";
  EXPECT_THAT(read_batches(page, 1000), ElementsAre("{\"a\":1}\n\r\n"));
  EXPECT_THAT(read_batches(page + page, 1000), ElementsAre("{\"a\":1}\n{\"a\":1}\n\r\n"));
}

TEST(BatchReaderTest, LaterPageIsRefusedWhereverItIsTruncated) {
  const std::string page = R"([{"a":1},{"a":2}])";
  for (const std::string& head : {page + "\n", page + "\nnull\n"}) {
    for (size_t size = 1; size < page.size(); ++size) {
      EXPECT_THROW(read_batches(head + page.substr(0, size), 1000), Failure) << head << size;
    }
  }
  for (const std::string suffix : {"[", "\n[\n", "\n[]\n[\n  {\n  "})
    EXPECT_THROW(read_batches(page + suffix, 1000), Failure) << suffix;
}

TEST(BatchReaderTest, GzipWithAWrongChecksumYieldsNoLine) {
  const FileDescriptor file = make_file({'a' + std::string(1 << 20, '\n')}, Encoding::kGzip);
  ASSERT_EQ(pwrite(file.get(), "crc!", 4, lseek(file.get(), 0, SEEK_END) - 8), 4);
  EXPECT_THROW(BatchReader(get_descriptor_path(file), {.max_bytes = 1000}).read_batch(1h), Failure);

  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  off_t offset = 0;
  ASSERT_GT(sendfile(write_end.get(), file.get(), &offset, 1 << 20), 0);
  EXPECT_THROW(BatchReader(get_descriptor_path(read_end), {.max_bytes = 8 << 20}).read_batch(1h), Failure);
}

TEST(BatchReaderTest, LongTextThatStartsWithAShortenedArrayIsUnchanged) {
  std::string text = "[{\"id\":1},{\"id\":2...\n";
  while (text.size() < (2 << 20)) text += "a line, of text\n";
  EXPECT_TRUE(read_batches(text, 4 << 20) == std::vector{text});
}

TEST(BatchReaderTest, LongObjectAfterALineThatEndsBeforeAValueIsNotCut) {
  const auto batches = read_batches("{\"message\": \n{\n \"message\": \"event\",\n \"k\": 1\n}\ntext\n", 20);
  EXPECT_THAT(batches, testing::Contains("{  \"message\": \"event\",  \"k\": 1 }\n"));
}

TEST(BatchReaderTest, LimitsTheLinesOfABatch) {
  const FileDescriptor file = make_file({"a\nb\nc\n"}, Encoding::kPlain);
  BatchReader reader(get_descriptor_path(file), {.max_line_count = 2});
  EXPECT_EQ(reader.read_batch(1s)->body, "a\nb\n");
  EXPECT_EQ(reader.read_batch(1s)->body, "c\n");
}

std::string compress_text(const std::string& text, Encoding encoding) {
  const FileDescriptor file = make_file({text}, encoding);
  std::string bytes(lseek(file.get(), 0, SEEK_END), '\0');
  EXPECT_EQ(pread(file.get(), bytes.data(), bytes.size(), 0), bytes.size());
  return bytes;
}

TEST(BatchReaderTest, DecompressesALongStreamAfterTextAndReportsItsTruncation) {
  SeededRandom random(1);
  std::string text;
  while (text.size() < (2 << 20)) text += fmt::format("{:x}\n", random.draw_bits());
  for (const Encoding encoding : {Encoding::kGzip, Encoding::kZstd}) {
    const std::string stream = compress_text(text, encoding);
    EXPECT_TRUE(read_batches("first\n" + stream + "last\n", 4 << 20) == std::vector{"first\n" + text + "last\n"});
    for (const size_t size : {size_t{200'000}, stream.size() - 1}) {
      EXPECT_THROW(read_batches("first\n" + stream.substr(0, size), 4 << 20), Failure) << size;
    }
  }
}

TEST(BatchReaderTest, TextThatQuotesAHeaderIsUnchanged) {
  using namespace std::string_literals;
  for (const std::string& header :
       {"\x1f\x8b\x08"s, "\x1f\x8b\x08\0\0\0\0\0\0\x03"s, "\x1f\x8b\x08\x08"s, "(\xb5/\xfd"s}) {
    for (const size_t line_count : {0, 1, 50'000}) {
      std::string text = "a line of text that is long enough\nbody=" + header;
      for (size_t count = 0; count < line_count; ++count) text += "\nanother line";
      EXPECT_TRUE(read_batches(text, 4 << 20) == std::vector{text}) << header << line_count;
    }
  }
}

TEST(BatchReaderTest, LineThatQuotesAStreamIsUnchanged) {
  for (const Encoding encoding : {Encoding::kGzip, Encoding::kZstd}) {
    const std::string stream = compress_text("{\"service\":\"other\"}", encoding);
    for (const std::string& line : {"body=" + stream + "&size=1", "body=" + stream, stream.substr(0, 14)}) {
      const std::string text = "the first line\n" + line + "\nlast one\n";
      EXPECT_THAT(read_batches(text, 1000), testing::ElementsAre(text));
    }
  }
}

TEST(BatchReaderTest, DecompressesAFileAfterPadding) {
  const std::string input = "the first line\n" + std::string(300, '\0') + compress_text("rotated\n", Encoding::kGzip);
  EXPECT_THAT(read_batches(input, 1000), testing::ElementsAre("the first line\nrotated\n"));
}

TEST(BatchReaderTest, DecompressesAFileWhateverTheNextOneStartsWith) {
  for (const Encoding encoding : {Encoding::kGzip, Encoding::kZstd}) {
    for (const std::string next_file : {"\nlast\n", "\tat Main.run\n", "\"quoted\" text\n"}) {
      EXPECT_THAT(read_batches("the first line\n" + compress_text("rotated\n", encoding) + next_file, 1000),
                  testing::ElementsAre("the first line\nrotated\n" + next_file));
    }
  }
}

TEST(BatchReaderTest, OmitsTheHoleOfATruncatedFile) {
  using namespace std::string_literals;
  const std::string text = std::string(RecordFramer::kMaxRecordBytes + 1, '\0') + "{\"a\":1}\n\0\0b\0c\n"s;
  for (const Encoding encoding : {Encoding::kPlain, Encoding::kZstd}) {
    const FileDescriptor file = make_file({text}, encoding);
    BatchReader reader(get_descriptor_path(file), {});
    EXPECT_EQ(read_all_batches(reader), "{\"a\":1}\nb\0c\n"s);
  }
}

TEST(BatchReaderTest, PassesALineWithTooManyFields) {
  std::string text = "{";
  for (int count = 0; count < 300'000; ++count) text += R"("a":1,)";
  text += "\"b\":1}\nlast\n";
  EXPECT_TRUE(read_batches(text, 8 << 20) == std::vector{text});
}

class PipeReaderTest : public testing::Test {
 protected:
  // Each call starts a new pipe.
  BatchReader& open_pipe(std::string_view bytes, BatchOptions options = {}) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe(descriptors.data()), 0);
    const FileDescriptor read_end(descriptors[0]);
    write_end = FileDescriptor(descriptors[1]);
    written_byte_count = 0;
    write_input(bytes);
    return reader.emplace(get_descriptor_path(read_end), std::move(options));
  }

  void write_input(std::string_view bytes) {
    write_bytes(write_end, bytes);
    written_byte_count += bytes.size();
  }

  // Returns the lines that are sent before the reader waits for more input.
  std::string read_until_pause() {
    std::string lines;
    for (;;) {
      const InputStream& input = reader->get_input();
      const std::string body = reader->read_batch(2ms)->body;
      lines += body;
      if (body.empty() && input.get_read_byte_count() == written_byte_count && !input.has_buffered_bytes())
        return lines;
    }
  }

  std::string finish_input(std::string_view bytes) {
    write_input(bytes);
    write_end = FileDescriptor();
    return read_all_batches(*reader);
  }

  FileDescriptor write_end;
  size_t written_byte_count = 0;
  std::optional<BatchReader> reader;
};

TEST_F(PipeReaderTest, PauseFlushesTheDecidedRecords) {
  open_pipe("one\n{\n  \"a\": 1\n}{\n  \"b\":\n");
  EXPECT_EQ(read_until_pause(), "one\n{   \"a\": 1 }\n\n");
  EXPECT_TRUE(reader->has_undecided_line());
  write_input("2}\n{\n  name: 1\ntw");
  EXPECT_EQ(read_until_pause(), "{   \"b\": 2}\n\n\n{\n  name: 1\n");
  EXPECT_FALSE(reader->has_undecided_line());
  EXPECT_EQ(finish_input("o"), "two");
}

TEST_F(PipeReaderTest, NoPauseChangesTheRecords) {
  const std::string streams =
      "a\n" + compress_text("b\nc", Encoding::kGzip) + compress_text("d", Encoding::kZstd) + "e(";
  ASSERT_THAT(read_batches(streams, 1000), testing::ElementsAre("a\nb\ncd\ne("));
  for (const std::string& text :
       {std::string("[{\"a\":1},{\"a\":2}]\ntext\n"), std::string("[{\"a\":1},...]\n[{\"b\":2}]"),
        std::string("[{\"a\":1}]\n{\n\"b\":2\n}\n"), streams}) {
    const std::string expected = absl::StrJoin(read_batches(text, 1000), "");
    for (size_t offset = 1; offset < text.size(); ++offset) {
      open_pipe(text.substr(0, offset));
      const std::string flushed = read_until_pause();
      EXPECT_EQ(flushed + finish_input(text.substr(offset)), expected) << offset;
    }
  }
}

TEST_F(PipeReaderTest, LinesAfterAQuotedPartOfAStreamNeedNoMoreInput) {
  using namespace std::string_literals;
  const std::string stored_block_start = "\x1f\x8b\x08\0\0\0\0\0\0\x03\0\xff\xff\0\0"s;
  for (const std::string& line : {"body: " + stored_block_start, stored_block_start}) {
    const std::string text = "the first line\n" + line + "\na later line\n";
    open_pipe(text);
    std::string lines;
    for (int count = 0; count < 600 && lines.size() < text.size(); ++count) lines += reader->read_batch(50ms)->body;
    EXPECT_EQ(lines, text);
  }
}

TEST_F(PipeReaderTest, DeclaredFormatHoldsNoLine) {
  for (const std::string text : {"[{\"a\":1},...]\n", "{\"message\":\n{\"a\":1}\n", "[{\"id\":1},{\"id\":2\n"}) {
    open_pipe(text);
    EXPECT_EQ(read_until_pause(), "");
    EXPECT_TRUE(reader->has_undecided_line());
    open_pipe(text, {.format = InputFormat::kText});
    EXPECT_EQ(read_until_pause(), text);
  }
  open_pipe(R"([{"a":1},{"a":2},)", {.format = InputFormat::kJson});
  EXPECT_EQ(read_until_pause(), "{\"a\":1}\n{\"a\":2}\n");
  EXPECT_EQ(finish_input("{\"a\":3}]\ntext\n"), "{\"a\":3}\ntext\n");
}

TEST_F(PipeReaderTest, BrokenArrayIsRefusedAfterAPauseBetweenItsLines) {
  for (const std::string head : {"[\n  {\"a\": 1}\n  {\"a\": 2},\n", "[\n  {\"a\": 1}\n  {\n    \"a\": 2\n",
                                 "[\r\n{\"a\":1}\r\n{\"a\":2}\r\n", "[{\"a\":1} {\"a\":2},\n"}) {
    open_pipe(head);
    EXPECT_EQ(read_until_pause(), "");
    EXPECT_THROW(finish_input("{\"a\":3}]\n"), Failure) << head;
  }
}

TEST_F(PipeReaderTest, StopReleasesCompleteLines) {
  for (const std::string text :
       {"one\ntwo\n", "[{\"a\":1},...]\n", "[{\"a\":1} {\"a\":2},\n", "{\"message\":\n{\"a\":1}\n"}) {
    open_pipe(text).stop_reading();
    EXPECT_EQ(read_all_batches(*reader), absl::StrJoin(read_batches(text, 1000), ""));
  }
}

TEST_F(PipeReaderTest, StopWithinARecordFailsAfterTheEarlierOnes) {
  for (const char* text : {"{\"a\":1}\nhalf", "{\"a\":1}\n{\n  \"a\": 2,\n", R"([{"a":1},{"a":)"}) {
    open_pipe(text).stop_reading();
    EXPECT_EQ(reader->read_batch(1h)->body, "{\"a\":1}\n");
    EXPECT_THROW(reader->read_batch(1h), Failure);
  }
  open_pipe("half").stop_reading();
  EXPECT_THROW(reader->read_batch(1h), Failure);
}

TEST_F(PipeReaderTest, OnlyTheSizeCutsUnderAKey) {
  open_pipe("one\ntwo\nthree\n", {.max_bytes = 9, .is_cut_by_size = true});
  EXPECT_EQ(read_until_pause(), "one\ntwo\n");
  reader->stop_reading();
  EXPECT_TRUE(reader->read_batch(1h)->is_cut_by_stop);
}

// The rows of each distinct request, as a cluster that recognises retries stores them.
class StoredRows {
 public:
  void store_batch(const LineBatch& batch) {
    if (!requests_.emplace(batch.first_line_number, batch.body).second) return;
    for (const std::string& row : format_rows(decode_request({.body = batch.body, .is_framed_by_lines = true})))
      rows.insert(row);
  }

  std::multiset<std::string> rows;

 private:
  std::set<std::pair<uint64_t, std::string>> requests_;
};

// Reads `text` from `point` on. Unless `random` is null, it ends early, and batches get any outcome.
ResumePoint run_insert(const std::string& text, const ResumePoint& point, StoredRows& stored, SeededRandom* random) {
  const FileDescriptor file = make_file({text}, Encoding::kPlain);
  const size_t max_bytes = random != nullptr ? random->draw_integer(1, 80) : 1000;
  BatchReader reader(get_descriptor_path(file),
                     {.max_bytes = max_bytes, .is_cut_by_size = true, .resume_point = point});
  InputProgress progress(point);
  const Status status = capture_failure([&] {
    while (const std::optional<LineBatch> batch = reader.read_batch(1s)) {
      if (random != nullptr && random->draw_bool(0.05)) break;
      progress.record_attempt(*batch, /*now_seconds=*/1);
      const uint64_t outcome = random != nullptr ? random->draw_index(8) : 7;
      if (outcome == 0) progress.record_refusal(batch->end_offset);
      if (outcome > 1) stored.store_batch(*batch);
      if (outcome > 2) progress.record_acknowledgement(batch->end_offset);
    }
  });
  EXPECT_TRUE(status || (random != nullptr && status.get_error().message.find("truncated") != std::string::npos))
      << status.get_error().message;
  const ResumeKey key{"base", {{0, progress.get_resume_point()}}};
  return parse_resume_key(format_resume_key(key, "/nonexistent"), "/nonexistent").points.at(0);
}

// A run whose input ends within a record may store that fragment. Every whole record is still stored once.
TEST(ResumedRun, StoresEachRecordOfAGrowingInputOnce) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SeededRandom random(seed);
    const bool has_pages = random.draw_bool(0.2);
    std::string text;
    for (int index = 0; index < 12; ++index) {
      const char* const layout =
          has_pages ? "[{{\"a\":{0}}},{{\"b\":{0}}}]\n"
                    : random.draw_element({"text {}.\n", "{{\"a\":{}}}\r\n", "{{\n \"a\": {}\n}}\n",
                                           "\n{{\"a\":\n{}}},\n", "{{\"cut{0}\":\n{{\"a\":{0}}}\nafter {0}.\n"});
      text += fmt::format(fmt::runtime(layout), index);
    }
    StoredRows stored;
    ResumePoint point;
    for (size_t size = random.draw_index(40); size < text.size(); size += random.draw_index(80)) {
      point = run_insert(text.substr(0, size), point, stored, &random);
    }
    run_insert(text, point, stored, /*random=*/nullptr);
    for (const std::string& row : decode_rows(text)) ASSERT_EQ(stored.rows.count(row), 1U) << seed << ' ' << row;
  }
}

TEST(ResumedRun, RefusesAShorterOrChangedInputBeforeItSendsAnything) {
  StoredRows stored;
  const ResumePoint point = run_insert("one\ntwo\n", {}, stored, /*random=*/nullptr);
  for (const auto& [text, cause] : {std::pair("one\n", "is shorter"), {"one\n222\nthree\n", "differs"}}) {
    const FileDescriptor file = make_file({text}, Encoding::kPlain);
    BatchReader reader(get_descriptor_path(file), {.is_cut_by_size = true, .resume_point = point});
    EXPECT_THAT(capture_failure([&] { reader.read_batch(1s); }).get_error().message, testing::HasSubstr(cause));
  }
}

TEST(ResumedRun, KeepsTheTimeOfTheFirstAttemptAndNoRefusedLastBatch) {
  InputProgress first;
  EXPECT_EQ(first.record_attempt({.end_offset = 4}, 100), std::nullopt);
  first.record_attempt({.end_offset = 8}, 101);
  first.record_refusal(8);
  InputProgress second(first.get_resume_point());
  EXPECT_EQ(second.record_attempt({.end_offset = 4}, 200), 100);
  second.record_refusal(4);
  EXPECT_EQ(second.get_resume_point(), (ResumePoint{.batch_ends = {4}, .first_attempt_seconds = 100}));
}

TEST(ResumedRun, SendsNoBatchThatWasAcknowledgedOrSavedAfterAFailedOne) {
  const FileDescriptor file = make_file({"unknown\nstored\nrefused\nsaved\nunsent\n"}, Encoding::kPlain);
  BatchReader first_reader(get_descriptor_path(file), {.max_bytes = 1});
  InputProgress first;
  std::vector<LineBatch> batches;
  while (batches.size() < 4) first.record_attempt(batches.emplace_back(*first_reader.read_batch(1s)), 100);
  first.record_acknowledgement(batches[1].end_offset);
  first.record_refusal(batches[2].end_offset);
  first.record_saved_batch(batches[3]);
  const BatchOptions options{.is_cut_by_size = true, .resume_point = first.get_resume_point()};
  BatchReader reader(get_descriptor_path(file), options);
  InputProgress second(options.resume_point);
  std::vector<std::string> attempts;
  while (const std::optional<LineBatch> batch = reader.read_batch(1s)) {
    attempts.push_back(fmt::format("{} {}", second.record_attempt(*batch, 200).value_or(0), batch->body));
    second.record_acknowledgement(batch->end_offset);
  }
  EXPECT_THAT(attempts, testing::ElementsAre("100 unknown\n", "0 refused\n", "0 unsent\n"));
  EXPECT_EQ(reader.get_skipped_line_count(), 2U);
  EXPECT_EQ(second.get_resume_point().saved_line_count, 1U);

  const FileDescriptor changed_file = make_file({"unknown\nSTORED\nrefused\nsaved\n"}, Encoding::kPlain);
  BatchReader changed_reader(get_descriptor_path(changed_file), options);
  EXPECT_THROW(read_all_batches(changed_reader), Failure);
}

TEST(ResumeKey, OfAnotherReleaseOrWithMissingCharactersIsRefused) {
  const std::string key = format_resume_key({"base", {{0, {.stored_offset = 4}}}}, "/nonexistent");
  for (const auto& [text, cause] :
       std::vector<std::pair<std::string, std::string>>{{"base__ends_0_14", "another release"},
                                                        {"base__ends_file_0123456789abcdef", "another release"},
                                                        {"base__resume3_00", "another release"},
                                                        {key.substr(0, key.size() - 2), "not the whole key"}}) {
    EXPECT_THAT(capture_failure([&] { parse_resume_key(text, "/nonexistent"); }).get_error().message,
                testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace wintrail
