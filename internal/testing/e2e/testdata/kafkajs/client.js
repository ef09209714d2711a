// Usage: node client.js BROKER TOPIC produce CODEC   (one value on each line of standard input)
//        node client.js BROKER TOPIC consume GROUP   (prints each value, until SIGTERM)
// CA_FILE and TOKEN_FILE in the environment turn on TLS and SASL. REQUEST_IDS=true makes each value a request ID.
const fs = require('node:fs')
const { Kafka, CompressionCodecs, CompressionTypes, Partitioners, logLevel } = require('kafkajs')
const lz4 = require('lz4js')
const { ZstdCodec } = require('zstd-codec')

const keyBytes = 7
const { None, GZIP, Snappy, LZ4, ZSTD } = CompressionTypes
const compressionByName = { none: None, gzip: GZIP, snappy: Snappy, lz4: LZ4, zstd: ZSTD }

// kafkajs has only gzip built in, and takes the other codecs as plug-ins.
CompressionCodecs[Snappy] = require('kafkajs-snappy')
CompressionCodecs[LZ4] = () => ({ compress: async ({ buffer }) => Buffer.from(lz4.compress(buffer)) })
CompressionCodecs[ZSTD] = () => ({
  compress: ({ buffer }) => new Promise(resolve => ZstdCodec.run(zstd => resolve(Buffer.from(new zstd.Simple().compress(buffer))))),
})

async function produceValues(kafka, codec) {
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  const messages = fs.readFileSync(0, 'utf8').split('\n').map(value => ({
    value, key: value.slice(0, keyBytes), headers: REQUEST_IDS === 'true' ? { 'quorlog-request-id': value } : {},
  }))
  await producer.connect()
  await producer.send({ topic, messages, compression: compressionByName[codec] })
  await producer.disconnect()
}

async function consumeValues(kafka, groupId) {
  const consumer = kafka.consumer({ groupId, heartbeatInterval: 200, maxWaitTimeInMs: 200 })
  process.once('SIGTERM', () => consumer.disconnect())
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) })
}

const [broker, topic, action, argument] = process.argv.slice(2)
const { CA_FILE, TOKEN_FILE, REQUEST_IDS } = process.env
const security = CA_FILE && {
  ssl: { ca: fs.readFileSync(CA_FILE) },
  sasl: { mechanism: 'plain', username: 'kafkajs', password: fs.readFileSync(TOKEN_FILE, 'utf8') },
}
const runAction = { produce: produceValues, consume: consumeValues }[action]
runAction(new Kafka({ brokers: [broker], logLevel: logLevel.WARN, ...security }), argument)
