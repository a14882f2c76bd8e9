#include "cli/batch_reader.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <zlib.h>
#include <zstd.h>

#include "support/known_bug.h"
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
  BatchReader reader(get_descriptor_path(file), batch_bytes);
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
    BatchReader reader(get_descriptor_path(file), 1000);
    EXPECT_TRUE(read_all_batches(reader) == text);
  }
}

TEST(BatchReaderTest, TruncatedGzipYieldsItsCompleteLinesAndThenFails) {
  const FileDescriptor file = make_file({"one\ntwo\npartial"}, Encoding::kGzip);
  ASSERT_EQ(ftruncate(file.get(), lseek(file.get(), 0, SEEK_END) - 8), 0);
  BatchReader reader(get_descriptor_path(file), 1000);
  EXPECT_EQ(reader.read_batch(1s)->body, "one\ntwo\n");
  EXPECT_THROW(reader.read_batch(1s), Failure);
}

TEST(BatchReaderTest, RefusesAnOversizedLine) {
  const FileDescriptor file = make_file({std::string(BatchReader::kMaxLineBytes + 1, 'a')}, Encoding::kZstd);
  BatchReader reader(get_descriptor_path(file), 1000);
  EXPECT_THROW(read_all_batches(reader), Failure);
}

TEST(BatchReaderTest, SlowPipeYieldsCompleteLinesWithoutWaitingForMore) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  BatchReader reader(get_descriptor_path(read_end), 1000);
  write_bytes(write_end, "one\ntw");
  EXPECT_EQ(reader.read_batch(200ms)->body, "one\n");
  EXPECT_EQ(reader.read_batch(10ms)->body, "");
  write_bytes(write_end, "o");
  write_end = FileDescriptor();
  EXPECT_EQ(read_all_batches(reader), "two");
}

TEST(BatchReaderTest, StopReturnsTheLinesThatAreInThePipe) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  BatchReader reader(get_descriptor_path(read_end), 1000);
  write_bytes(write_end, "one\ntwo\n");
  reader.stop_reading();
  EXPECT_EQ(read_all_batches(reader), "one\ntwo\n");
}

TEST(BatchReaderTest, SlowPipeHoldsAnUnfinishedObject) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  BatchReader reader(get_descriptor_path(read_end), 1000);
  write_bytes(write_end, "{\n  \"a\": 1\n");
  for (int cut = 0; cut < 5; ++cut) EXPECT_EQ(reader.read_batch(20ms)->body, "");
  write_bytes(write_end, "}\n");
  EXPECT_EQ(reader.read_batch(500ms)->body, "{\n  \"a\": 1\n}\n");
}

TEST(BatchReaderTest, RepeatableCutsIgnoreTheTimeoutUntilTheLastOffset) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  BatchReader reader(get_descriptor_path(read_end), 1000);
  reader.make_cuts_repeatable({4, 14});
  write_bytes(write_end, "one\ntwo\nthree\nfour\n");
  EXPECT_EQ(reader.read_batch(0ms)->body, "one\n");
  EXPECT_EQ(reader.read_batch(0ms)->end_offset, 14);
  const std::optional<LineBatch> batch = reader.read_batch(0ms);
  EXPECT_EQ(batch->body, "four\n");
  EXPECT_TRUE(batch->is_cut_by_time);
}

TEST(BatchReaderTest, InputThatEndsBeforeAnOffsetYieldsNoShorterBatch) {
  const FileDescriptor file = make_file({"one\ntwo\n"}, Encoding::kPlain);
  BatchReader reader(get_descriptor_path(file), 1000);
  reader.make_cuts_repeatable({14});
  EXPECT_THROW(reader.read_batch(1s), Failure);
}

TEST(BatchReaderTest, LineThatAnOffsetDividesIsRepeatedWhole) {
  const FileDescriptor file = make_file({"one\ntwo\nthree\nfour\n"}, Encoding::kPlain);
  BatchReader reader(get_descriptor_path(file), 1000);
  reader.make_cuts_repeatable({6, 13});
  for (const std::string_view body : {"one\ntw", "two\nthree", "\nfour\n"})
    EXPECT_EQ(reader.read_batch(1s)->body, body);
}

TEST(BatchReaderTest, ObjectThatAnOffsetDividesIsRepeatedUnlessItLackedOnlyItsNewline) {
  const std::string object = "{\n  \"a\": 1\n}";
  for (size_t offset = 1; offset <= object.size(); ++offset) {
    const FileDescriptor file = make_file({object + "\nnext\n"}, Encoding::kPlain);
    BatchReader reader(get_descriptor_path(file), 1000);
    reader.make_cuts_repeatable({offset});
    EXPECT_EQ(reader.read_batch(1s)->body, object.substr(0, offset));
    EXPECT_EQ(reader.read_batch(1s)->body, (offset == object.size() ? "" : object) + "\nnext\n") << offset;
  }
}

TEST(BatchReaderTest, ResumedRunSplitsAnArrayThatAPauseHasFlushed) {
  const std::string array = R"([{"a":1},{"a":2}])";
  const std::string input = array + " \n  text\n";
  for (size_t pause_offset = array.size(); pause_offset <= input.find("text"); ++pause_offset) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    const FileDescriptor read_end(descriptors[0]);
    FileDescriptor write_end(descriptors[1]);
    BatchReader reader(get_descriptor_path(read_end), 1000);
    write_bytes(write_end, input.substr(0, pause_offset));
    LineBatch first;
    while (first.body.empty()) first = *reader.read_batch(20ms);
    write_bytes(write_end, input.substr(pause_offset));
    write_end = FileDescriptor();
    EXPECT_EQ(read_all_batches(reader), "  text\n");

    const FileDescriptor file = make_file({input}, Encoding::kPlain);
    BatchReader resumed_reader(get_descriptor_path(file), 1000);
    resumed_reader.make_cuts_repeatable({BatchReader::kArrayMarker, first.end_offset});
    EXPECT_EQ(resumed_reader.read_batch(1s)->body, first.body);
    EXPECT_EQ(read_all_batches(resumed_reader), "  text\n");
  }
}

std::vector<std::string> read_batches(const std::string& text, size_t batch_bytes) {
  const FileDescriptor file = make_file({text}, Encoding::kPlain);
  BatchReader reader(get_descriptor_path(file), batch_bytes);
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

TEST(BatchReaderTest, WhitespaceAfterTheLastArrayIsSentAsByEarlierReleasesAndRepeatedAfterGrowth) {
  const std::string page = "[{\"a\":1}]\r\n";
  const std::string body = "{\"a\":1}\n\r\n";
  EXPECT_THAT(read_batches(page, 1000), testing::ElementsAre(body));
  EXPECT_THAT(read_batches(page + page, 1000), testing::ElementsAre("{\"a\":1}\n" + body));
  for (const auto& [suffix, expected] : {std::pair(page, body), {'\n' + page, body}, {"text\n", "text\n"}}) {
    const FileDescriptor file = make_file({page, suffix}, Encoding::kPlain);
    BatchReader reader(get_descriptor_path(file), 1000);
    reader.make_cuts_repeatable({BatchReader::kArrayMarker, body.size()});
    EXPECT_EQ(reader.read_batch(1s)->body, body);
    EXPECT_EQ(read_all_batches(reader), expected);
  }
}

// A batch's key covers its body. The expected ones are those that 1eb9553 sends.
TEST(BatchReaderTest, SendsTheBatchesOfEarlierReleasesForEveryInput) {
  using testing::ElementsAre;
  EXPECT_KNOWN_BUG(EXPECT_THAT(read_batches("[{\"a\":1}]\n[]\n", 1000), ElementsAre("{\"a\":1}\n\n[]\n")),
                   "read_batches");
  EXPECT_KNOWN_BUG(EXPECT_THAT(read_batches("[{\"a\":1}]\nnull\n[{\"a\":2}]\n", 1000),
                               ElementsAre("{\"a\":1}\n\nnull\n[{\"a\":2}]\n")),
                   "read_batches");
  EXPECT_KNOWN_BUG(EXPECT_THAT(read_batches("{\n \"a\":1\n}{\n \"a\":2\n}\n", 14),
                               ElementsAre("{\n \"a\":1\n}{\n", " \"a\":2\n}\n")),
                   "read_batches");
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
  EXPECT_THROW(BatchReader(get_descriptor_path(file), 1000).read_batch(1h), Failure);

  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  off_t offset = 0;
  ASSERT_GT(sendfile(write_end.get(), file.get(), &offset, 1 << 20), 0);
  EXPECT_THROW(BatchReader(get_descriptor_path(read_end), 8 << 20).read_batch(1h), Failure);
}

TEST(BatchReaderTest, DoesNotCutAnIndentedObject) {
  const std::string object = "{\n  \"a\": {\n    \"b\": 1\n  }\n}\n";
  const std::string text = object + object + object;
  for (size_t batch_bytes = object.size(); batch_bytes < 2 * object.size(); ++batch_bytes) {
    EXPECT_THAT(read_batches(text, batch_bytes), testing::ElementsAre(object, object, object));
  }
}

// A run that is resumed after every batch of another must repeat them.
RC_GTEST_PROP(BatchReaderTest, NoCutChangesTheRowsOfObjectsThatSpanLines, ()) {
  const auto draw_piece = rc::gen::element<std::string>(
      "{\n  \"a\": [\n    {\"b\": 1}\n  ]\n}{\n  \"c\": 2\n}, {\n\"d\": {\n\"e\": 3\n}\n}\n", "{\n  \"f\": 4\n},\n",
      "{\"g\": 5,\n \"h\": {}\n}\n", "  {\n    \"i\": 6\n  },\r\n", "{\n  \"j\": 7}\n", "{\"k\":8}\n", "text\n", "\n",
      "{\"truncated\": 9,\n", "{\n  \"truncated\": 9,\n", "{\n  \"l\": 10\n}\n");
  std::string text;
  for (const std::string& piece : *rc::gen::container<std::vector<std::string>>(draw_piece)) text += piece;
  const size_t batch_bytes = *rc::gen::resize(100, rc::gen::inRange(1, 80));
  const FileDescriptor file = make_file({text}, Encoding::kPlain);
  const auto read_rows = [&](std::set<uint64_t>& end_offsets) {
    BatchReader reader(get_descriptor_path(file), batch_bytes);
    reader.make_cuts_repeatable(end_offsets);
    std::vector<std::string> rows;
    while (const std::optional<LineBatch> batch = reader.read_batch(1s)) {
      const DecodedBatch decoded = decode_request({.body = batch->body, .follows_text = batch->follows_text});
      std::ranges::copy(format_rows(decoded), std::back_inserter(rows));
      end_offsets.insert(batch->end_offset);
    }
    return rows;
  };
  std::set<uint64_t> end_offsets;
  RC_ASSERT(read_rows(end_offsets) == decode_rows(text));
  RC_ASSERT(read_rows(end_offsets) == decode_rows(text));
}

class PipeReaderTest : public testing::Test {
 protected:
  // Each call starts a new pipe.
  BatchReader& open_pipe(std::string_view bytes, size_t batch_bytes = 1000) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe(descriptors.data()), 0);
    const FileDescriptor read_end(descriptors[0]);
    write_end = FileDescriptor(descriptors[1]);
    write_bytes(write_end, bytes);
    written_byte_count = bytes.size();
    return reader.emplace(get_descriptor_path(read_end), batch_bytes);
  }

  // Returns the batches up to the first timeout after the bytes of open_pipe.
  std::vector<std::string> read_until_pause() {
    std::vector<std::string> bodies;
    for (LineBatch batch; !batch.is_cut_by_time || reader->get_input().get_read_byte_count() < written_byte_count;) {
      batch = *reader->read_batch(20ms);
      if (!batch.body.empty()) bodies.push_back(batch.body);
    }
    return bodies;
  }

  FileDescriptor write_end;
  size_t written_byte_count = 0;
  std::optional<BatchReader> reader;
};

TEST_F(PipeReaderTest, ObjectWithBlankOrUnindentedLinesIsNotCut) {
  for (const std::string head : {"{\r\n  \"a\": [\r\n\r\n", "{\n\"a\": [\n1,\ntrue\n", "\xef\xbb\xbf{\n  \"a\": [\n"}) {
    open_pipe(head);
    EXPECT_THAT(read_until_pause(), testing::IsEmpty());
    const std::string object = head + "]\n}\n";
    for (size_t batch_bytes = head.size(); batch_bytes < 2 * object.size(); ++batch_bytes) {
      EXPECT_THAT(read_batches(object + object, batch_bytes), testing::ElementsAre(object, object));
    }
  }
}

TEST_F(PipeReaderTest, PauseFlushesAnObjectThatTheNextOneJoins) {
  open_pipe("{\n  \"a\": 1\n}{\n  \"b\":\n");
  EXPECT_THAT(read_until_pause(), testing::ElementsAre("{\n  \"a\": 1\n}"));
  write_bytes(write_end, "2}\n");
  written_byte_count += 3;
  EXPECT_THAT(read_until_pause(), testing::ElementsAre("{\n  \"b\":\n2}\n"));
}

TEST_F(PipeReaderTest, FlushedArrayIsCutBySizeLikeAFile) {
  const std::string array = "[{\"a\":1},{\"a\":2},{\"a\":3}]";
  open_pipe(array + '\n', 16);
  EXPECT_EQ(read_until_pause(), read_batches(array, 16));
}

TEST_F(PipeReaderTest, PauseOrStopFlushesTheElementsOfAnOpenArray) {
  const std::string array = R"([{"a":1},{"a":2},)";
  const std::string lines = "{\"a\":1}\n{\"a\":2}\n";
  open_pipe(array);
  EXPECT_THAT(read_until_pause(), testing::ElementsAre(lines));
  open_pipe(array).stop_reading();
  EXPECT_EQ(reader->read_batch(1h)->body, lines);
  EXPECT_THROW(reader->read_batch(1h), Failure);
}

TEST_F(PipeReaderTest, ShortenedArrayDoesNotHoldBackLaterLines) {
  const std::string text = "[{\"id\":1},{\"id\":2\n{\"a\":1}\n";
  open_pipe(text);
  EXPECT_THAT(read_until_pause(), testing::ElementsAre(text));
}

TEST_F(PipeReaderTest, PauseAfterAShortenedArrayGivesTheLinesOfAFile) {
  for (const std::string head : {"[{\"a\":1},...]\n", "\n[{\"a\":1}, ... 5 more]\r\n", "[{\"a\":1}, …, {\"a\":9}]"}) {
    for (const std::string tail : {"", "\ntext\n", "\n[main] text\n", "\n{\"b\":2}\n", "\n[{\"b\":2}]\n"}) {
      const std::string expected = absl::StrJoin(read_batches(head + tail, 1000), "");
      open_pipe(head);
      const std::string flushed = absl::StrJoin(read_until_pause(), "");
      write_bytes(write_end, tail);
      write_end = FileDescriptor();
      EXPECT_EQ(flushed + read_all_batches(*reader), expected) << head << tail;
    }
  }
}

TEST_F(PipeReaderTest, NextLineOrAStopReleasesAShortenedArray) {
  const std::string head = "[{\"a\":1},...]\n";
  open_pipe(head + "text\n");
  EXPECT_THAT(read_until_pause(), testing::ElementsAre(head + "text\n"));
  open_pipe(head + "[{\"a\":2}]\n");
  EXPECT_THAT(read_until_pause(), testing::ElementsAre("{\"a\":1}\n...\n{\"a\":2}\n"));
  open_pipe(head).stop_reading();
  EXPECT_EQ(read_all_batches(*reader), absl::StrJoin(read_batches(head, 1000), ""));
}

TEST_F(PipeReaderTest, PauseFlushesAnArrayWithAnEllipsisInAString) {
  open_pipe("[{\"a\":\"},...\"}]\n");
  EXPECT_THAT(read_until_pause(), testing::ElementsAre("{\"a\":\"},...\"}\n"));
}

TEST_F(PipeReaderTest, PauseFlushesAShortenedArray) {
  open_pipe("[{\"a\":1},...]\n");
  const bool is_flushed = !read_until_pause().empty();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_flushed), "is_flushed");
}

TEST_F(PipeReaderTest, PauseAfterACompleteArrayGivesTheLinesOfAFile) {
  const std::string head = "[{\"a\":1},{\"a\":2}]\n";
  const std::string expected = absl::StrJoin(read_batches(head + "text\n", 1000), "");
  open_pipe(head);
  std::string lines = absl::StrJoin(read_until_pause(), "");
  write_bytes(write_end, "text\n");
  write_end = FileDescriptor();
  lines += read_all_batches(*reader);
  EXPECT_KNOWN_BUG(EXPECT_EQ(lines, expected), "lines");
}

TEST_F(PipeReaderTest, BrokenArrayIsRefusedAfterAPauseBetweenItsLines) {
  for (const std::string head : {"[\n  {\"a\": 1}\n  {\"a\": 2},\n", "[\n  {\"a\": 1}\n  {\n    \"a\": 2\n",
                                 "[\r\n{\"a\":1}\r\n{\"a\":2}\r\n", "[{\"a\":1} {\"a\":2},\n"}) {
    open_pipe(head);
    EXPECT_THAT(read_until_pause(), testing::IsEmpty());
    write_bytes(write_end, "{\"a\":3}]\n");
    write_end = FileDescriptor();
    EXPECT_THROW(read_all_batches(*reader), Failure) << head;
  }
}

TEST_F(PipeReaderTest, TextOrAStopReleasesLinesThatResembleABrokenArray) {
  const std::string head = "[{\"a\":1} {\"a\":2},\n";
  open_pipe(head + "text\n");
  EXPECT_THAT(read_until_pause(), testing::ElementsAre(head + "text\n"));
  open_pipe(head).stop_reading();
  EXPECT_EQ(read_all_batches(*reader), head);
}

TEST(BatchReaderTest, LongTextThatStartsWithAShortenedArrayIsUnchanged) {
  std::string text = "[{\"id\":1},{\"id\":2...\n";
  while (text.size() < (2 << 20)) text += "a line, of text\n";
  EXPECT_TRUE(read_batches(text, 4 << 20) == std::vector{text});
}

TEST_F(PipeReaderTest, ObjectWithinWhichAnEarlierRunEndedIsNotCutAgain) {
  const std::string head = "{\n  \"a\": 1,\n  \"b\": 2,\n  \"c\": 3\n";
  for (const size_t batch_bytes : {14, 1000}) {
    for (const size_t offset : {1, 2, 5, 12}) {
      open_pipe(head, batch_bytes).make_cuts_repeatable({offset});
      EXPECT_THAT(read_until_pause(), testing::ElementsAre(head.substr(0, offset)));
      EXPECT_THAT(read_until_pause(), testing::IsEmpty());
      write_bytes(write_end, "}\n");
      write_end = FileDescriptor();
      EXPECT_EQ(reader->read_batch(1h)->body, head + "}\n");
    }
  }
}

TEST_F(PipeReaderTest, TruncatedObjectThatAPauseHasFlushedIsNotRepeated) {
  const std::string truncated = "{\n  \"a\": 1,\n";
  for (const auto& [head, tail] : {std::pair("{\n", "  \"b\": 2\n}\n"), {"{\"b\": 2,\n", " \"c\": 3}\n"}}) {
    open_pipe(truncated + head);
    ASSERT_THAT(read_until_pause(), testing::ElementsAre(truncated));
    open_pipe(truncated + head + tail).make_cuts_repeatable({truncated.size()});
    EXPECT_THAT(read_until_pause(), testing::ElementsAre(truncated, std::string(head) + tail));
  }
}

TEST_F(PipeReaderTest, RepeatedCutAfterATruncatedLineGivesTheSameRequest) {
  const std::string truncated = "{\"a\": [{\"b\": 1}\n";
  const auto follows_text = [&](std::set<uint64_t> end_offsets) {
    open_pipe(truncated + "{\n").make_cuts_repeatable(std::move(end_offsets));
    EXPECT_THAT(read_until_pause(), testing::ElementsAre(truncated));
    write_bytes(write_end, "  \"c\": 2\n}\n");
    write_end = FileDescriptor();
    return reader->read_batch(1h)->follows_text;
  };
  EXPECT_EQ(follows_text({}), follows_text({truncated.size()}));
}

TEST_F(PipeReaderTest, PauseFlushesAnEventAfterALineThatEndsBeforeAValue) {
  open_pipe("{\"message\":\n{\"a\":1}\n");
  const bool is_flushed = !read_until_pause().empty();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_flushed), "is_flushed");
}

TEST(BatchReaderTest, LongObjectAfterALineThatEndsBeforeAValueIsNotCut) {
  const std::string object = "{\n \"message\": \"event\",\n \"k\": 1\n}\n";
  const auto batches = read_batches("{\"message\": \n" + object + "text\n", 20);
  EXPECT_KNOWN_BUG(EXPECT_THAT(batches, testing::Contains(testing::HasSubstr(object))), "batches");
}

TEST_F(PipeReaderTest, StopWithinAShortFirstLineFails) {
  open_pipe("half").stop_reading();
  EXPECT_THROW(reader->read_batch(1h), Failure);
}

}  // namespace
}  // namespace wintrail
