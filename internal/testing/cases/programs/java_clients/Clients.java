// Usage: java Clients.java BROKERS TOPIC_PATTERN CLIENT...
// Each CLIENT runs on its own thread, and is a list of Kafka settings: client.id=NAME,SETTING=VALUE,...
// One with a group.id consumes the topics that match. Any other produces to the topic TOPIC_PATTERN until the file "stop" exists.
// The lines of the output are:
//
//   acknowledged NAME VALUE OFFSET     finished NAME COUNT     failed NAME ERROR      waiting NAME
//   record NAME VALUE OFFSET           assigned NAME COUNT     revoked NAME COUNT     committed NAME COUNT
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Scanner;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class Clients {
    static final long SEND_INTERVAL_MILLIS = 5;
    static final int KEY_COUNT = 50;
    static final Scanner INPUT = new Scanner(System.in);

    public static void main(String[] arguments) {
        for (int index = 2; index < arguments.length; index++) {
            Properties settings = new Properties();
            settings.put("bootstrap.servers", arguments[0]);
            for (String setting : arguments[index].split(",")) {
                settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
            }
            String name = settings.getProperty("client.id");
            new Thread(() -> {
                try {
                    if (settings.containsKey("group.id")) {
                        consumeRecords(name, settings, Pattern.compile(arguments[1]));
                    } else {
                        produceRecords(name, settings, arguments[1]);
                    }
                } catch (Exception error) {
                    System.out.println("failed " + name + " " + error);
                }
            }).start();
        }
    }

    // With test.input=true, each record that is sent and each assignment waits for a line of the standard input.
    static void waitForInput(Properties settings) {
        if (settings.containsKey("test.input")) {
            System.out.println("waiting " + settings.getProperty("client.id"));
            INPUT.nextLine();
        }
    }

    // A value is NAME/KEY/SEQUENCE. With test.request.ids=true it is also the request ID.
    static void produceRecords(String name, Properties settings, String topic) throws InterruptedException {
        int sequence = 0;
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (; !Files.exists(Path.of("stop")); sequence++) {
                waitForInput(settings);
                String key = name + "/" + sequence % KEY_COUNT, value = key + "/" + sequence;
                var record = new ProducerRecord<>(topic, key, value);
                if (settings.containsKey("test.request.ids")) {
                    record.headers().add("quorlog-request-id", value.getBytes());
                }
                producer.send(record, (result, error) -> System.out.println(
                    error == null ? "acknowledged " + name + " " + value + " " + result.offset() : "failed " + name + " " + error));
                Thread.sleep(SEND_INTERVAL_MILLIS);
            }
        }
        System.out.println("finished " + name + " " + sequence);
    }

    // With enable.auto.commit=false and test.commits=true, it commits each poll with metadata, as Kafka Streams does, and reads that back.
    static void consumeRecords(String name, Properties settings, Pattern topics) {
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(topics, new ConsumerRebalanceListener() {
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                waitForInput(settings);
                partitions.forEach(consumer::position);
                System.out.println("assigned " + name + " " + consumer.assignment().size());
            }

            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                System.out.println("revoked " + name + " " + partitions.size());
            }
        });
        while (true) {
            Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                System.out.println("record " + name + " " + record.value() + " " + record.offset());
                offsets.put(new TopicPartition(record.topic(), record.partition()), new OffsetAndMetadata(record.offset() + 1, record.value()));
            }
            if (settings.containsKey("test.commits") && !offsets.isEmpty()) {
                consumer.commitSync(offsets);
                var stored = consumer.committed(offsets.keySet());
                System.out.println(stored.equals(offsets) ? "committed " + name + " " + offsets.size() : "failed " + name + " committed " + offsets + ", got " + stored);
            }
        }
    }
}
